package doctor

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"

	"golang.org/x/sys/cpu"

	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/protocol/status"
)

// build is what decides the speed of this program's arithmetic.
type build struct {
	arithmetic string
	release    string // of Go
	asked      bool   // for vector code
	vectors    bool   // the CPU has what that needs
}

func thisBuild() build {
	b := build{arithmetic: curve.Backend(), release: runtime.Version(), vectors: cpu.X86.HasAVX2 && cpu.X86.HasFMA}
	if info, ok := debug.ReadBuildInfo(); ok {
		b.asked = slices.ContainsFunc(info.Settings, func(s debug.BuildSetting) bool {
			return s.Key == "GOEXPERIMENT" && slices.Contains(strings.Split(s.Value, ","), "simd")
		})
	}
	return b
}

func (b build) finding() Finding {
	const subject, slow = "arithmetic", "this CPU could do it up to six times faster, but this program was built "
	switch {
	case b.arithmetic != "portable":
		return Finding{OK, subject, b.arithmetic, ""}
	case !b.vectors:
		return Finding{OK, subject, "portable; the faster code needs an x86 CPU with AVX2 and FMA", ""}
	case b.asked:
		return Finding{Warn, subject, slow + "by " + b.release + ", which leaves its vector code out", "use a release's binary, or run `make build` with Go 1.26"}
	}
	return Finding{Warn, subject, slow + "without GOEXPERIMENT=simd", "use a release's binary, or run `make build`, which sets that"}
}

// ways warns of the running node's links that are on TCP.
func (e *exam) ways(cell int, links []status.Link) {
	if parties := status.OnTCP(links); len(parties) > 0 {
		e.add(Warn, "udp", fmt.Sprintf("the links to parties %v of cell %d use TCP, because UDP does not pass or loses too much", parties, cell),
			"open each party's port for UDP as well as TCP, at both ends (for Docker, also -p PORT:PORT/udp); see docs/operate/install.md#the-network-between-nodes")
	}
}
