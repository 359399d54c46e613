//go:build goexperiment.simd && amd64 && !go1.27

package curve

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"runtime"
	"strconv"
	"strings"
	"testing"
)

// A CPU with AVX-512 would run such an instruction without complaint, so only
// the machine code can show that one without it will not crash.
func TestAVX2NeedsNoAVX512(t *testing.T) {
	if _, err := exec.LookPath("objdump"); err != nil {
		t.Skip("needs objdump, from binutils")
	}
	self := reflect.ValueOf(Backend).Pointer()
	const reach = 1 << 20 // more than the package's code
	listing, err := exec.CommandContext(t.Context(), "objdump", "-d", "--insn-width=16",
		fmt.Sprint("--start-address=", max(self, reach)-reach), fmt.Sprint("--stop-address=", self+reach), must(os.Executable())).Output()
	if err != nil {
		t.Fatal(err)
	}
	here, _ := runtime.FuncForPC(self).FileLine(self)
	allowed := 0
	for line := range strings.Lines(string(listing)) {
		// An instruction needs AVX-512 if it has the EVEX prefix or uses a mask register.
		address, code, _ := strings.Cut(strings.TrimSpace(line), ":\t")
		if !strings.HasPrefix(code, "62 ") && !strings.Contains(code, "%k") {
			continue
		}
		f := runtime.FuncForPC(uintptr(must(strconv.ParseUint(address, 16, 64))))
		if f == nil {
			continue
		}
		f = runtime.FuncForPC(f.Entry()) // the caller, if f was inlined
		switch file, _ := f.FileLine(f.Entry()); {
		case filepath.Dir(file) != filepath.Dir(here):
		case strings.HasPrefix(filepath.Base(file), "avx512"):
			allowed++
		default:
			t.Errorf("%s: %s", f.Name(), code)
		}
	}
	if allowed == 0 {
		t.Error("found no AVX-512 even in the AVX-512 back end")
	}
}

// A CPU with AVX-512 would otherwise never take this path.
func TestHasherInFourLanes(t *testing.T) {
	if !quadHashes {
		t.Skip("this CPU lacks AVX2")
	}
	usual := wideHashes
	defer func() { wideHashes = usual }()
	wideHashes = false
	TestHasherAtEveryLength(t)
}
