package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/ops/audit"
	"keelway.example/oncesig/internal/ops/audit/verdict"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

func (w *world) hangDisks(parties ...ident.Party) {
	for _, p := range parties {
		w.first(p).slowness[host.IO] = 1000 * time.Hour
	}
}

// lastFour leaves only parties 1 to 4 up.
func (w *world) lastFour() {
	for p := range set(5, 6, 7).All() {
		w.kill(w.first(p))
	}
	w.settle()
}

// audit exports the journals of the last four, and verifies the exports together.
func (w *world) audit(dir string) *verdict.Report {
	var paths []string
	for p := range set(1, 2, 3, 4).All() {
		data, export := filepath.Join(dir, fmt.Sprint(p)), new(bytes.Buffer)
		var err error
		for _, f := range w.disks[p].Files() {
			contents, _ := w.disks[p].Read(f.Name) // it was just listed
			err = errors.Join(err, os.MkdirAll(filepath.Dir(filepath.Join(data, f.Name)), 0o700), os.WriteFile(filepath.Join(data, f.Name), contents, 0o600))
		}
		_, exportErr := audit.Export(context.Background(), export, audit.Source{Secret: w.fixture.Parties[p-1], DataDir: data}, audit.Options{})
		paths = append(paths, data+".export")
		err = errors.Join(err, exportErr, os.WriteFile(data+".export", export.Bytes(), 0o600))
		w.require(err == nil, "party %d's export: %v", p, err)
	}
	report, err := audit.Verify(context.Background(), w.fixture.Manifest, paths)
	w.require(err == nil, "the audit: %v", err)
	return report
}

func TestTwoHungDisksStopNothing(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		w.lastFour()
		w.hangDisks(1, 3)
		w.mustCarry(40, c1, c2)
		r := w.fresh(c1)
		w.mustSign(c1, r)
		w.settle()
		w.mustSign(c2, r)
	})
}

// A draw is granted, and its chunk never comes off the disk.
func TestAHungDiskStarvesNoLane(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.hangDisks(1, 2)
		draws := tap[*wire.Withdrawal](w)
		c1 = w.restart(c1) // its leases are burned, and drawn again
		w.settle()
		w.require(slices.ContainsFunc(*draws, func(s sighting[*wire.Withdrawal]) bool { return s.from == w.first(1) && s.m.Kind == wire.ClaimDraw }), "party 1 drew nothing")
		w.settle()
		want := w.first(7).party.Status().LaneNonces
		w.require(w.first(1).party.Status().LaneNonces >= want*9/10, "party 1's lanes hold %d nonces, and party 7's %d", w.first(1).party.Status().LaneNonces, want)
		w.mustCarry(10, c1)
	})
}

func TestOneSyncedJournalSignsNothing(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.lastFour()
		w.hangDisks(1, 2, 3)
		replies := tap[*wire.Shares](w)
		w.mustRefuse(c1, w.fresh(c1), service.Retry)
		w.require(sharesIn(replies) == 0, "%d shares left", sharesIn(replies))
	})
}

// The referee fails any alarm about a party whose disk nobody tampered with.
func TestPowerLossAfterUnsyncedReceiptsAccusesNobody(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		w.lastFour()
		w.mustCarry(4, c1)
		w.settle()
		w.hangDisks(1, 3)
		receipts, before := tap[*wire.Receipt](w), w.first(1).party.Status().JournalLength
		w.mustCarry(8, c1, c2)
		w.require(slices.ContainsFunc(*receipts, func(s sighting[*wire.Receipt]) bool { return s.from == w.first(1) }), "party 1 sent no receipt")
		w.settle()
		for _, p := range []*process{w.first(1), w.first(3)} {
			w.cutPower(p)
			w.revive(p)
		}
		w.require(w.first(1).party.Status().JournalLength == before, "party 1 lost no claim")
		w.run(3 * time.Second)
		w.demandProgress(recovery)
		w.mustCarry(20, c1, c2) // the places that the lost claims would have had are filled
		w.settle()
		if report := w.audit(t.TempDir()); report != nil {
			w.require(len(report.Findings) == 0 && report.Parties[0].Claims > int(before), "the audit says %+v", report)
		}
	})
}
