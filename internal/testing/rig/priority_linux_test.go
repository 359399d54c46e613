package rig

import (
	"os"
	"path/filepath"
	"testing"
)

func TestChildrenAreNotFavoured(t *testing.T) {
	end := Favour()
	defer end()
	if niceOf(os.Getpid()) != usualNice-lead {
		t.Skip("this process may not raise its priority so far")
	}
	p, err := Start([]string{"sleep", "600"}, filepath.Join(t.TempDir(), "log"), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer p.Kill()
	end()
	if child, own := niceOf(p.PID()), niceOf(os.Getpid()); child != usualNice || own != usualNice {
		t.Errorf("the child's niceness is %d and this process's is left at %d, and not %d", child, own, usualNice)
	}
}
