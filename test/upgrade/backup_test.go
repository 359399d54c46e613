package upgrade

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/host/disk"
	"keelway.example/oncesig/internal/keys/backup"
	"keelway.example/oncesig/internal/ops/dev"
)

// addSingleKeys makes enough runs for a backup to pack them.
func (r *recording) addSingleKeys(api *client.Client) {
	for i := range 32 {
		keys, err := api.CreateKeys(r.t.Context(), "zz", []string{fmt.Sprintf("%02d", i)}, nil)
		r.Must(err)
		r.Keys = append(r.Keys, keys...)
	}
}

// exportHalf leaves in dir what an export leaves that is killed between a pack and its contents.
func (r *recording) exportHalf(n *dev.Node, dir string) {
	ahead := r.path("ahead")
	r.Must(os.CopyFS(ahead, os.DirFS(dir)))
	r.prints("that is all", "backup", "export", "--config", n.Config, ahead)
	packs, err := filepath.Glob(filepath.Join(ahead, "transcripts", "*.pack"))
	r.Must(err)
	for _, pack := range packs[:len(packs)/2] {
		r.Must(os.Rename(pack, filepath.Join(dir, "transcripts", filepath.Base(pack))))
	}
}

func (r *recording) restoreHalf(n *dev.Node, dir string) {
	o, err := backup.Load(r.ManifestPath(), r.SecretPath(n.Peer), n.Peer.Cell)
	r.Must(err)
	ctx, cancel := context.WithCancel(r.t.Context())
	defer cancel()
	o.Progress = func(_ string, done, total int) {
		if done >= total/2 {
			cancel()
		}
	}
	d, err := disk.Open(n.DataDir)
	r.Must(err)
	defer d.Close()
	if _, err := o.Restore(ctx, os.DirFS(dir), d, nil); !errors.Is(err, context.Canceled) {
		r.t.Fatalf("the restore ends with %v", err)
	}
}

func TestABackupGainsPacksAndRestoresThoughBothStopHalfway(t *testing.T) {
	forEachRecording(t, func(r *recording) {
		dir := r.path("backup")
		one := r.Party(1)
		r.addSingleKeys(r.startAll())
		r.exportHalf(one, dir)
		r.prints(fmt.Sprintf("%d keys in", len(r.Keys)-16), "backup", "verify", "--offline", "--config", one.Config, dir)
		r.prints("\n16 transcripts written", "backup", "export", "--config", one.Config, dir)

		r.Kill(r.Nodes()...)
		for _, n := range r.Parties {
			r.Wipe(n)
		}
		r.restoreHalf(one, dir)
		r.prints(fmt.Sprintf("%d keys in", len(r.Keys)), "backup", "restore", "--config", one.Config, dir)
		r.everyKeySigns(r.startAll())
	})
}
