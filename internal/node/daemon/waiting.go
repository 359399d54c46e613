package daemon

import (
	"context"
	"log/slog"
	"os"
	"strconv"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/router"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/disk"
	"keelway.example/oncesig/internal/host/loop"
)

// waitingSuffix, after the name of keys_note, names a file that is there while a successor has yet to get this
// coordinator's new IDs. It has the number of the first cell of the epoch that does.
const (
	waitingSuffix = ".waiting"
	waitingPeriod = 4 * host.Phase
)

// noteWaiting carries that wait over a restart, until ctx ends.
func noteWaiting(ctx context.Context, r *router.Epochs, path string, log *slog.Logger) {
	text, _ := os.ReadFile(path) // without it, new IDs go to the newest epoch
	if cell, err := strconv.Atoi(string(text)); err == nil {
		r.WasWaiting(ident.Cell(cell))
	}
	noted, warned := string(text), false
	for range loop.Beats(ctx, waitingPeriod) {
		var err error
		due := ""
		if cell, waiting := r.Waiting(); waiting {
			due = strconv.Itoa(int(cell))
		}
		switch due {
		case noted:
		case "":
			err = os.RemoveAll(path)
		default:
			err = disk.WriteFile(path, []byte(due))
		}
		if err == nil {
			noted = due
		} else if !warned {
			log.Warn("cannot note which epoch gets the new request IDs", "cause", err)
		}
		warned = err != nil
	}
}
