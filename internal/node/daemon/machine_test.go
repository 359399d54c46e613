package daemon

import (
	"os"
	"path/filepath"
	"testing"
)

func TestTheSoftLimitIsTheLeastOnTheWayUp(t *testing.T) {
	for _, c := range []struct {
		root, group string
		want        uint64
	}{
		{"/", "/slice/unit", 300}, {"/", "/slice/tight", 200}, {"/", "/", 0}, {"/pod", "/pod/slice/tight", 200}, {"/pod", "/other/slice", 0},
	} {
		dir := t.TempDir()
		for name, text := range map[string]string{
			"proc/7/cgroup":                  "0::" + c.group + "\n",
			"proc/7/mountinfo":               "40 36 0:36 " + c.root + " " + dir + "/cgroup rw - cgroup2 cgroup2 rw\n",
			"cgroup/slice/memory.high":       "300\n",
			"cgroup/slice/unit/memory.high":  "max\n",
			"cgroup/slice/tight/memory.high": "200\n",
		} {
			path := filepath.Join(dir, name)
			if os.MkdirAll(filepath.Dir(path), 0o700) != nil || os.WriteFile(path, []byte(text), 0o600) != nil {
				t.Fatal("cannot write", path)
			}
		}
		if err := os.Symlink("7", filepath.Join(dir, "proc/self")); err != nil {
			t.Fatal(err)
		}
		if got := softLimit(filepath.Join(dir, "proc")); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
