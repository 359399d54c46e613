package upgrade

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"keelway.example/oncesig/internal/protocol/status"
)

func TestNothingIsLostByAStartOnAFullDisk(t *testing.T) {
	const size = 8 << 20
	forEachRecording(t, func(r *recording) {
		for _, n := range r.Parties {
			files := r.Snapshot(n)
			err := syscall.Mount("tmpfs", n.DataDir, "tmpfs", 0, "size=8m,mode=700")
			if errors.Is(err, syscall.EPERM) {
				r.t.Skip("mounting a small file system takes root")
			}
			r.Must(err)
			r.t.Cleanup(func() { r.Must(syscall.Unmount(n.DataDir, syscall.MNT_DETACH)) })
			r.Must(os.CopyFS(n.DataDir, os.DirFS(string(files))))
			if err := os.WriteFile(filepath.Join(n.DataDir, "ballast"), make([]byte, size), 0o600); !errors.Is(err, syscall.ENOSPC) {
				r.t.Fatalf("the disk is not full: %v", err)
			}
		}
		r.Start(r.Nodes()...)
		for _, n := range r.Parties {
			r.Await(func() error {
				for _, a := range r.Status(n).Alarms {
					if a.Kind == status.DiskFailing {
						return nil
					}
				}
				return errors.New(n.Name + " has not noticed")
			})
		}
		for _, n := range r.Parties {
			r.Must(os.Remove(filepath.Join(n.DataDir, "ballast")))
		}
		r.AwaitReady(r.Nodes()...)
		api := r.Client()
		r.signaturesAreKept(api)
		r.everyKeySigns(api)
	})
}
