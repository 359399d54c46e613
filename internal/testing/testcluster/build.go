package testcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// buildDir is set by Main.
var buildDir string

var build = sync.OnceValues(func() (string, error) {
	binary := filepath.Join(buildDir, "oncesig")
	out, err := exec.Command("go", "build", "-o", binary, "keelway.example/oncesig/cmd/oncesig").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, out)
	}
	return binary, nil
})

// Main is the TestMain of a package that starts clusters.
func Main(m *testing.M) {
	var err error
	if buildDir, err = os.MkdirTemp("", "oncesig-test-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(buildDir)
	m.Run()
}

// Binary is the path of oncesig, which is built on first use. ONCESIG_BINARY
// names one to test instead, such as a release or a build with -race.
func Binary(t testing.TB) string {
	t.Helper()
	if given := os.Getenv("ONCESIG_BINARY"); given != "" {
		return given
	}
	if buildDir == "" {
		t.Fatal("this package needs: func TestMain(m *testing.M) { testcluster.Main(m) }")
	}
	binary, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

// BlockPorts is the number of ports that Ports reserves.
const BlockPorts = 49

// blocks is a range of ports, which all test processes share.
type blocks struct{ first, count int }

// Test ports lie below the kernel's own range, so that no outgoing connection takes the port of a node
// that is down. The number of blocks also bounds the machine's load. Whatever a test needs beside its
// first cluster has a range of its own, or tests that each held one block could all wait for a second.
var (
	forClusters = blocks{24200, 14}
	forOthers   = blocks{25000, 6}
)

var nextBlock atomic.Uint32

func init() { nextBlock.Store(rand.Uint32()) }

// Ports reserves BlockPorts ports until the test ends, and returns the first.
func Ports(t testing.TB) int {
	t.Helper()
	return forOthers.reserve(t)
}

// reserve listens on the port before a block, which tells other test processes to keep off.
func (b blocks) reserve(t testing.TB) int {
	t.Helper()
	for deadline := time.Now().Add(5 * Patience); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		guard := b.first + int(nextBlock.Add(1)%uint32(b.count))*(BlockPorts+1)
		if l, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", guard)); err == nil {
			t.Cleanup(func() { l.Close() })
			return guard + 1
		}
	}
	t.Fatalf("no free block of ports from %d up", b.first)
	return 0
}
