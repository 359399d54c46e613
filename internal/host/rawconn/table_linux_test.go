package rawconn

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func TestReserveGrowsTheTable(t *testing.T) {
	const want = 1000 // under any usual limit
	Reserve(want)
	status, err := os.ReadFile("/proc/self/status")
	_, line, _ := strings.Cut(string(status), "FDSize:")
	var size int
	if _, scanErr := fmt.Sscan(line, &size); err != nil || scanErr != nil || size < want {
		t.Errorf("the table holds %d: %v, %v", size, err, scanErr)
	}
}
