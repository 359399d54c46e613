package main

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"
)

// operatorDeck damages disks and policies, and follows the operators' guides under load.
func (h *host) operatorDeck() []card {
	var deck []card
	for _, count := range []int{1, 3, 4} {
		deck = append(deck,
			card{fmt.Sprint("fill-disk-", count), func(order []node) { h.fillDisks(order[:count], order[count:]) }},
			card{fmt.Sprint("damage-", count), func(order []node) { h.damage(order[:count]) }})
	}
	return append(deck,
		card{"trade-disks", h.tradeDisks}, card{"restore-backup", h.restoreBackup}, card{"old-policy", h.oldPolicy},
		card{"restart-gently", h.restartGently}, card{"drain-coordinator", h.drainCoordinator},
		card{"revoke-client", h.revokeClient}, card{"disable-child", h.disableChild}, card{"squeeze", h.squeeze},
	)
}

// fillDisks makes every write of the victims fail, by the limit on file size.
func (h *host) fillDisks(victims, others []node) {
	limit := func(size string) {
		for _, n := range victims {
			check(exec.Command("prlimit", "--pid", strconv.Itoa(h.process(n).running.Pid), "--fsize="+size+":").Run())
		}
	}
	from := h.rec.now()
	limit("0")
	time.Sleep(hold)
	// With three others paused, every victim that has not yet been asked to sign is.
	asked := len(others) >= threshold && len(victims) == 1
	if asked {
		h.frozen(others[:parties-threshold], func() { time.Sleep(1200 * time.Millisecond) })
	}
	limit("unlimited")
	for _, n := range victims {
		h.note(fault{Kind: unwritable, Node: n, Time: span{from, h.rec.now()}, AlarmDue: asked})
	}
}

// tamper restarts the victims on copies of their disks that change has altered.
func (h *host) tamper(victims []node, change func(copies map[node]string)) {
	h.kill(victims...)
	copies := map[node]string{}
	for _, n := range victims {
		copies[n] = h.shelf()
		check(h.copyDisk(h.process(n).DataDir, copies[n]))
		h.branchPoint(n, h.process(n).DataDir)
	}
	change(copies)
	for _, n := range victims {
		h.replaceDisk(n, copies[n])
		h.note(fault{Kind: restored, Node: n, Time: span{0, h.rec.now()}, Tampered: true})
	}
	h.start(victims...)
	time.Sleep(hold)
}

// damage flips a bit in, cuts short or deletes up to three files of each directory.
func (h *host) damage(victims []node) {
	r := rand.New(rand.NewPCG(h.random.Uint64(), 0)) // the number of draws depends on the disks
	h.tamper(victims, func(copies map[node]string) {
		files := map[string][]string{}
		for _, disk := range copies {
			check(filepath.Walk(disk, func(path string, info fs.FileInfo, err error) error {
				if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
					files[filepath.Dir(path)] = append(files[filepath.Dir(path)], path)
				}
				return err
			}))
		}
		for _, paths := range files {
			for _, i := range r.Perm(len(paths))[:min(len(paths), 3)] {
				text := must(os.ReadFile(paths[i]))
				check(os.Remove(paths[i])) // it may be linked to the sound one
				switch at := r.IntN(len(text)); r.IntN(3) {
				case 0:
					text[at] ^= 1 << r.IntN(8)
					check(os.WriteFile(paths[i], text, 0o600))
				case 1:
					check(os.WriteFile(paths[i], text[:at], 0o600))
				}
			}
		}
	})
}

func (h *host) tradeDisks(order []node) {
	a, b := order[0], order[1]
	h.tamper(order[:2], func(copies map[node]string) { copies[a], copies[b] = copies[b], copies[a] })
}

// restoreBackup loses every disk, and gives one party's backup to another.
func (h *host) restoreBackup(order []node) {
	defer h.load.holdCreation()() // the guide says to make no key until the restored party is up
	backup := filepath.Join(h.dir, "backup")
	h.operate("backup", "export", "--config", h.process(order[0]).config(), backup)
	h.kill(order...)
	for _, n := range order {
		h.replaceDisk(n, "")
		h.note(fault{Kind: restored, Node: n, Time: span{0, h.rec.now()}})
	}
	h.operate("backup", "restore", "--config", h.process(order[1]).config(), backup)
	h.start(order...)
	time.Sleep(hold)
}

// gently runs restarts that are promised to fail no request, starting from a calm.
func (h *host) gently(restart func()) {
	time.Sleep(recovery)
	from := h.rec.now()
	restart()
	time.Sleep(time.Second)
	h.gentle = span{from, h.rec.now()}
}

// restartGently is the rolling restart of docs/operate/routine.md.
func (h *host) restartGently(order []node) {
	h.gently(func() {
		for _, n := range order {
			h.operate("status", "--dev", filepath.Join(h.dir, "dev"), "--safe-to-restart", "--wait", patience.String())
			h.operate("party", "drain", "--config", h.process(n).config())
			h.stop(syscall.SIGTERM, n)
			h.start(n)
		}
	})
}

func (h *host) drainCoordinator(order []node) {
	h.gently(func() {
		n := coordinator(slices.Index(order, 1))
		h.stop(syscall.SIGTERM, n)
		h.start(n)
	})
}

// resettle restarts the parties in turn, with other settings.
func (h *host) resettle(order []node, change func(*settings)) {
	for _, n := range order {
		h.process(n).edit(change)
		h.stop(syscall.SIGTERM, n)
		h.start(n)
		time.Sleep(time.Second)
	}
}

// squeeze restarts the parties with little room for results, overfills it with large messages, and asks for those again.
func (h *host) squeeze(order []node) {
	if h.heavy() {
		return // its signatures alone would not fit
	}
	resize := func(quota string) {
		h.resettle(order, func(s *settings) { s.ResultsQuota = quota })
	}
	from, before := h.rec.now(), h.Parties[0].settings().ResultsQuota
	resize("48 MiB")
	time.Sleep(recovery)
	j := h.errand()
	var large []call
	for range 2000 {
		c := j.withKey(j.fresh().Key)
		c.Message = message{j.random.Uint64(), maxMessage}
		large = append(large, c)
		j.jobs.Go(func() { j.do(c) })
		time.Sleep(5 * time.Millisecond)
	}
	time.Sleep(recovery)
	for i := 0; i < len(large); i += 20 {
		large[i].Kind = lookupCall
		j.recall(large[i])
	}
	resize(before)
	for _, n := range order {
		h.note(fault{Kind: squeezed, Node: n, Time: span{from, h.rec.now()}})
	}
}
