package export

import (
	"os"
	"path/filepath"
	"testing"
)

// The first run was killed, or its sync failed, just after the shares had got their name.
func TestARepeatedReceiveFinishesTheFileBeforeItsReceipt(t *testing.T) {
	s := newSite(t)
	f := s.dealt(s.makeKeys("a", 1)...)
	path := filepath.Join(t.TempDir(), "shares")
	s.check(f.Receive(s.receivers[0], path))
	s.check(os.Link(path, path+".unfinished-1"))
	s.check(f.Receive(s.receivers[0], path))
	if left := must(os.ReadDir(filepath.Dir(path))); len(left) != 1 {
		t.Errorf("it left %v", left)
	}
}
