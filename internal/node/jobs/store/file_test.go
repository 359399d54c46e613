package store

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"
	"golang.org/x/sys/unix"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/caller/job"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/trust/mark"
)

var recordOfVersion1 = []byte("\x07" + strings.Repeat("d", 32) + strings.Repeat("k", 32) + "\x04path\x02id\x03end")

func TestARecordOfVersion1StillOpens(t *testing.T) {
	r, err := readRecord(recordOfVersion1)
	if err != nil || r.written != 7 || r.Digest[31] != 'd' || r.Key[0] != 'k' || r.Path != "path" || r.ID != "id" || string(r.End) != "end" {
		t.Errorf("got %+v and %v", r, err)
	}
}

func FuzzARecord(f *testing.F) {
	f.Add(recordOfVersion1)
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, value []byte) {
		r, err := readRecord(value)
		if err == nil && (r.ID == "" && r.Fault == nil || !bytes.Equal(codec.Append(nil, r.fields), value)) {
			t.Errorf("%x was read as %+v", value, r)
		}
	})
}

// rig is a file whose jobs are as in testdata, which earlier releases wrote and pruned.
type rig struct {
	*testing.T
	*file
}

func newRig(t *testing.T) rig {
	// These tests sync thousands of times.
	dir, err := os.MkdirTemp("/dev/shm", "jobs") //nolint:usetesting // it must be in RAM
	if err != nil {
		dir = t.TempDir()
	}
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	r := rig{t, newFile(filepath.Join(dir, "jobs #1?%+.db"), "ours")}
	r.id, err = r.create(t.Context())
	r.must(err)
	return r
}

func (r rig) swap(ctx context.Context, writes []Write) ([]Row, error) {
	return r.file.swap(ctx, new(writer), writes)
}

func (r rig) check(ctx context.Context, thorough bool) error {
	return r.file.check(ctx, new(writer), thorough)
}

func newLegacyRig(t *testing.T, jobs int) rig {
	return newEarlierRig(t, fmt.Sprint("0.6.0-", jobs), nil)
}

func newEarlierRig(t *testing.T, name string, checked error) rig {
	r := newRig(t)
	packed, err := os.ReadFile("testdata/" + name + ".db.gz")
	r.must(err)
	unpacking, err := gzip.NewReader(bytes.NewReader(packed))
	r.must(err)
	whole, err := io.ReadAll(unpacking)
	r.must(err)
	r.restore(whole)
	r.id, err = r.create(t.Context())
	r.must(err)
	if err := r.check(t.Context(), true); !errors.Is(err, checked) {
		t.Fatalf("the check gave %v", err)
	}
	if !bytes.Equal(r.bytes(), whole) {
		t.Fatal("making or checking the store changed it")
	}
	return r
}

func (r rig) must(err error) {
	if r.Helper(); err != nil {
		r.Fatal(err)
	}
}

func (r rig) bytes() []byte {
	whole, err := os.ReadFile(r.path)
	r.must(err)
	return whole
}

// restore replaces the file, as if no gateway were running.
func (r rig) restore(whole []byte) {
	r.must(os.WriteFile(r.path, whole, 0o600))
	r.restUntil = time.Time{}
}

func payout(n int) Write {
	w := Write{namespace: "n", Name: fmt.Sprint("payout-", n), Next: Row{State: job.State{Digest: [32]byte{1}, ID: fmt.Sprint("id-", n)}, Key: [32]byte{2}, Path: "é"}}
	if n%5 > 0 {
		w.Next.End = fmt.Appendf(nil, "%064d", n)
	}
	return w
}

func (r rig) add(from, to int) {
	var writes []Write
	for n := from; n < to; n++ {
		writes = append(writes, payout(n))
	}
	_, err := r.swap(r.Context(), writes)
	r.must(err)
}

// readable counts the jobs that are as they were written, and fails unless the others give an error.
func (r rig) readable(jobs, atOnce int) (count int) {
	r.Helper()
	for first := 0; first < jobs; first += atOnce {
		reads := make([]Write, atOnce)
		for i := range reads {
			reads[i] = Write{namespace: "n", Name: payout(first + i).Name}
		}
		rows, _ := r.swap(r.Context(), reads)
		for i, row := range rows {
			if row.End = append([]byte(nil), row.End...); !reflect.DeepEqual(row, payout(first+i).Next) {
				r.Fatalf("job %d is now %+v", first+i, row)
			}
		}
		count += len(rows)
	}
	return count
}

// flipBits damages each byte at the start of a page, where its header and its pointers are, and some of the rest.
func (r rig) flipBits(then func(at int)) {
	whole := r.bytes()
	for at := range len(bytes.TrimRight(whole, "\x00")) {
		if at < 128 || at%pageSize < 32 || at%pageSize >= pageSize-12 || at%211 == 0 || at/128 == pageSize/128 {
			damaged := bytes.Clone(whole)
			damaged[at] ^= 1 << ((at + at/pageSize) % 8)
			r.restore(damaged)
			then(at)
		}
	}
}

func TestAFlippedBitHidesAndChangesNoJob(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.add(0, 60)
	_, err := r.prune(t.Context(), "n", -time.Hour, true) // which leaves free pages
	r.must(err)
	r.add(0, 40)
	refused := 0
	r.flipBits(func(int) {
		_, _ = r.swap(t.Context(), []Write{payout(100), payout(250), payout(999)})
		if r.readable(40, 20) < 40 {
			refused++
		}
	})
	if refused < 200 {
		t.Errorf("only %d flips were noticed", refused)
	}
}

func TestACommitThatWasCutShortAndLostItsJournalHidesNoJob(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.add(0, 60)
	before := r.bytes()
	r.add(100, 160)
	after := r.bytes()
	for at := 0; at < len(before); at += pageSize {
		torn := bytes.Clone(after)
		copy(torn[at:at+pageSize], before[at:])
		r.restore(torn)
		r.readable(60, 1)
	}
}

// A commit's pages meet a backup when its journal is rolled back into that, or when that is copied over the file meanwhile.
func TestABackupWithThePagesOfALaterCommitIsRefused(t *testing.T) {
	t.Parallel()
	for lost := 1; lost <= 4; lost++ {
		r := newRig(t)
		r.add(0, 200)
		backup := r.bytes()
		for n := range lost {
			r.add(200+n, 201+n)
		}
		before := r.bytes()
		r.readable(1, 1)
		after := r.bytes()
		for _, pages := range [][]byte{before, after} {
			mixed := bytes.Clone(backup)
			for at := 0; at < len(mixed); at += pageSize {
				if !bytes.Equal(before[at:at+pageSize], after[at:at+pageSize]) {
					copy(mixed[at:at+pageSize], pages[at:])
				}
			}
			for _, spoil := range []byte{0, 1} { // as sqlite3 would, after which a sound file is written anew
				mixed[pageSize-1] ^= spoil
				r.restore(mixed)
				if rows, err := r.swap(t.Context(), []Write{payout(200)}); !errors.Is(err, ErrDamaged) {
					t.Fatalf("with %d commits lost, it gave %v and %v", lost, rows, err)
				}
			}
			if r.must(r.acceptLoss(t.Context())); r.readable(200, 200) != 200 {
				t.Error("some of the backup's jobs are gone")
			}
		}
	}
}

func TestABadPageOfAFileFailsNoOtherJob(t *testing.T) {
	r := newRig(t)
	r.add(0, 200)
	r.restore(bytes.ReplaceAll(r.bytes(), []byte("id-150"), []byte("id-15X")))
	if page, err := r.list(t.Context(), nil, "n", Span{Until: EndOfTime, Limit: 1000}); len(page.Jobs) <= 160 || len(page.Jobs) > 170 {
		t.Errorf("160 jobs have ended, and a few open ones cannot be read, but a listing has %d: %v", len(page.Jobs), err)
	}
	s, err := Open(config.Jobs{ID: r.id, File: r.path}, nil, nil)
	r.must(err)
	rows, err := s.Swap(t.Context(), "n", []Write{payout(1), payout(150), payout(99), payout(999)})
	if r.must(err); rows[0].ID != "id-1" || !errors.Is(rows[1].Fault, ErrDamaged) || rows[2].ID != "id-99" || rows[3].ID != "id-999" {
		t.Errorf("got %+v", rows)
	}
}

func TestEvenAReadWritesTheJournalAgain(t *testing.T) {
	r := newRig(t)
	r.add(0, 1)
	r.must(os.Remove(r.path + "-journal"))
	before := r.bytes()
	r.readable(1, 1)
	if info, err := os.Stat(r.path + "-journal"); err != nil || info.Mode() != 0o600 || bytes.Equal(r.bytes(), before) {
		t.Errorf("got %+v and %v", info, err)
	}
}

func TestAcceptingALossKeepsEveryJobThatCanBeRead(t *testing.T) {
	t.Parallel()
	current := newRig(t)
	current.add(0, 100)
	for _, r := range []rig{current, newLegacyRig(t, 100), newEarlierRig(t, "0.7.0-100", nil)} {
		whole := r.bytes()
		if err := newFile(r.path, "another").acceptLoss(t.Context()); !errors.Is(err, ErrForeign) || !bytes.Equal(whole, r.bytes()) {
			t.Fatalf("another's store gave %v", err)
		}
		r.restore(bytes.ReplaceAll(whole, []byte("id-99"), []byte("id-9X")))
		if _, err := r.swap(t.Context(), []Write{payout(99)}); !errors.Is(err, ErrDamaged) {
			t.Fatalf("the damaged job gave %v", err)
		}
		if _, err := r.prune(t.Context(), "n", -time.Hour, true); !errors.Is(err, ErrDamaged) {
			t.Fatalf("pruning gave %v", err)
		}
		r.must(r.acceptLoss(t.Context()))
		r.must(r.check(t.Context(), true))
		r.add(99, 101)
		if got := r.readable(101, 101); got != 101 {
			t.Errorf("%d jobs can be read", got)
		}
	}
	for _, r := range []rig{current, newLegacyRig(t, 100), newEarlierRig(t, "0.7.0-100", nil)} {
		for at, whole := 0, r.bytes(); at < len(whole); at += pageSize {
			damaged := bytes.Clone(whole)
			damaged[at] ^= 1
			r.restore(damaged)
			r.must(r.acceptLoss(t.Context()))
			if got := r.readable(100, 100); got != 100 {
				t.Errorf("with byte %d damaged, %d jobs can be read", at, got)
			}
		}
	}
}

func TestTheJournalHasTheFilesGroupWhoeverMakesIt(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can act as another user")
	}
	const owner, member, group = 65001, 65002, 65003
	r := newRig(t)
	dir := filepath.Dir(r.path)
	// The directory gives a new file another group, as the member's own would be.
	r.must(errors.Join(os.Chown(r.path, owner, group), os.Chmod(r.path, 0o660), os.Chmod(dir, 0o777|os.ModeSetgid)))
	done := make(chan error)
	go func() {
		runtime.LockOSThread() // for good, so that the thread ends with this goroutine
		_, _ = unix.Setfsgid(group), unix.Setfsuid(member)
		done <- inChain(r.path, func(*chain) error { return nil })
	}()
	var journal unix.Stat_t
	if r.must(errors.Join(<-done, unix.Stat(r.path+"-journal", &journal))); journal.Gid != group {
		t.Errorf("it has the group %d", journal.Gid)
	}
}

func TestAnOwnerOutsideTheFilesGroupSharesItWithAMember(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can act as another user")
	}
	const owner, member, stranger = 65001, 65002, 65003
	for _, users := range [][]int{{owner, member, stranger}, {member, owner, stranger}} {
		for _, r := range []rig{newRig(t), newLegacyRig(t, 2)} {
			if _, err := unix.Getxattr(r.path, accessList, nil); errors.Is(err, unix.ENOTSUP) {
				t.Skip("this file system has no access lists")
			}
			r.must(errors.Join(os.Chown(r.path, owner, member), os.Chmod(r.path, 0o660), os.Chmod(filepath.Dir(r.path), 0o777)))
			for _, user := range users {
				done := make(chan error)
				go func() {
					runtime.LockOSThread() // for good, so that the thread ends with this goroutine
					_, _ = unix.Setfsgid(user), unix.Setfsuid(user)
					err := errReplaced
					for errors.Is(err, errReplaced) {
						err = r.whileLocked(t.Context(), 0, func(locked *os.File, _ int64) error {
							return r.withJobs(locked, func(*chain) error { return nil })
						})
					}
					if user == stranger && err != nil {
						_, err = os.ReadFile(r.path + "-journal")
					}
					done <- err
				}()
				if err := <-done; (err != nil) != (user == stranger) {
					t.Errorf("of the users %v, %d got %v", users, user, err)
				}
			}
		}
	}
}

func TestAFileOfVersion1IsMigratedWhole(t *testing.T) {
	for _, jobs := range []int{0, 2, 100} {
		for _, killed := range []bool{false, true} {
			r := newLegacyRig(t, jobs)
			waiting, err := os.OpenFile(r.path, os.O_RDWR, 0) // as a gateway of that release has it
			r.must(errors.Join(err, os.Chmod(r.path, 0o660)))
			if killed {
				r.must(errors.Join(os.WriteFile(r.path+"-new", []byte("half"), 0o600), markLegacy(waiting, retiredMagic)))
			}
			r.add(jobs, jobs+1)
			info, err := os.Stat(r.path)
			r.must(err)
			old, err := io.ReadAll(waiting)
			r.must(err)
			if usable := native.Uint32(old[legacyHeader:]) == legacyMagic; usable || r.readable(jobs+1, 1) != jobs+1 || info.Mode() != 0o660 {
				t.Errorf("with %d jobs, the mode is %v, and the old file can be used: %v", jobs, info.Mode(), usable)
			}
			r.must(waiting.Close())
		}
	}
}

func TestADamagedFileOfVersion1IsNotMigratedInPart(t *testing.T) {
	t.Parallel()
	r := newLegacyRig(t, 100)
	r.flipBits(func(at int) {
		if r.readable(100, 100) > 0 && bytes.Contains(r.bytes(), []byte("pruned")) {
			t.Fatalf("with byte %d damaged, the last commit was undone", at)
		}
	})
}

func TestACheckFailsForAFileThatCouldTakeNoJob(t *testing.T) {
	damaged := newLegacyRig(t, 100)
	damaged.restore(bytes.ReplaceAll(damaged.bytes(), []byte("id-99"), []byte("id-9X")))
	if err := damaged.check(t.Context(), true); !errors.Is(err, ErrDamaged) {
		t.Errorf("a file that cannot be migrated gave %v", err)
	}
	for _, r := range []rig{newRig(t), newLegacyRig(t, 2)} {
		r.must(os.MkdirAll(r.path+"-new/in the way", 0o700)) // which stops root too
		if r.check(t.Context(), true) == nil {
			t.Error("it passed, though no file can be made beside it")
		}
	}
}

func TestAWaitForTheLockEndsAndSaysWhy(t *testing.T) {
	r := newRig(t)
	paused, err := os.Open(r.path)
	r.must(errors.Join(err, unix.Flock(int(paused.Fd()), unix.LOCK_EX)))
	for range 2 {
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			defer cancel()
			for !r.locking.Load() {
				time.Sleep(time.Millisecond)
			}
		}()
		if err := r.check(ctx, true); !strings.Contains(fmt.Sprint(err), "another process holds the lock") {
			t.Errorf("got %v", err)
		}
	}
	r.must(paused.Close())
	r.must(r.check(t.Context(), true))
}

func TestAJobWritesNoMoreAfterPruning(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.add(0, 20_000)
	r.must(r.acceptLoss(t.Context())) // a new file of this size does not fit in SQLite's cache
	_, err := Prune(t.Context(), config.Jobs{ID: r.id, File: r.path}, "n", -time.Hour, true)
	r.must(err)
	before := r.bytes()
	r.add(0, 1)
	after, changed := r.bytes(), 0
	for at := 0; at < len(before); at += pageSize {
		if !bytes.Equal(before[at:at+pageSize], after[at:at+pageSize]) {
			changed++
		}
	}
	if changed > 4 || len(after) != len(before) || bytes.Count(after, []byte("payout-")) > 3 { // the job, the entry before it, its age, and a token
		t.Errorf("it wrote %d pages, or pruned jobs are left in the file", changed)
	}
}

func TestAFileOfVersion2IsMigratedWhole(t *testing.T) {
	r := newEarlierRig(t, "0.7.0-100", nil)
	r.must(os.WriteFile(r.path+"-new", []byte("half"), 0o600)) // as a kill leaves it
	if got := r.readable(100, 1); got != 100 {
		t.Errorf("%d jobs can be read", got)
	}
	// Release 0.7.0 takes the first field of the head for the identity.
	r.must(readChain(r.path, func(key, body []byte) error {
		var id string
		if _ = codec.Decode(body, func(c *codec.Codec) { c.String(&id, longestField) }); bytes.Equal(key, headKey) && id != "" || key[0] == '#' {
			t.Errorf("the earlier release finds %q under %q", id, key)
		}
		return nil
	}))
	if deleted, err := r.prune(t.Context(), "n", -100*365*24*time.Hour, false); deleted != 100 {
		t.Errorf("pruning forgot %d jobs: %v", deleted, err)
	}
}

func TestAFileOfVersion2MustHaveTheCommitsOfItsGatewaysNotes(t *testing.T) {
	r := newEarlierRig(t, "0.7.0-100", nil)
	var noted mark.Mark
	r.must(readChain(r.path, func(key, body []byte) error {
		if name, isCount := bytes.CutPrefix(key, []byte(counts)); isCount {
			count, _ := readRecord(body)
			noted = mark.Mark{Writer: notedWriter(string(name) + "0"), Number: count.written}
		}
		return nil
	}))
	for _, want := range []error{nil, ErrLost} {
		if _, err := transact(t.Context(), r.file, func(t *chain) (any, error) {
			if admitted, err := t.admit(new(mark.Mark), []mark.Mark{noted}); !admitted {
				return nil, cmp.Or(err, ErrLost)
			}
			return nil, nil
		}); !errors.Is(err, want) || noted.Number == 0 {
			t.Errorf("with a note of %d commits, it gave %v", noted.Number, err)
		}
		noted.Number++
	}
}

func TestAFileOfVersion3IsMigratedWhole(t *testing.T) {
	r := newEarlierRig(t, "0.8.0-100", nil)
	r.must(os.WriteFile(r.path+"-new", []byte("half"), 0o600)) // as a kill leaves it
	if got := r.readable(100, 1); got != 100 {
		t.Errorf("%d jobs can be read", got)
	}
	r.must(inChain(r.path, func(c *chain) error {
		// That release stored the first, and dropped the count that a leftover note asks for.
		if admitted, err := c.admit(new(mark.Mark), []mark.Mark{{Writer: mark.Writer{7}, Number: 1, Time: 1 << 60}, {Writer: notedWriter("old0"), Number: 9}}); !admitted {
			t.Errorf("it lacks a mark: %v", err)
		}
		if e, _ := c.find(headKey); bytes.Equal(e.body, append([]byte{0}, r.id...)) {
			t.Error("the earlier release finds its identity")
		}
		return nil
	}))
}

func TestAFileOfVersion2ThatHadGoneBackWaitsForItsOwner(t *testing.T) {
	r := newEarlierRig(t, "0.7.0-lost", ErrLost)
	if _, err := r.swap(t.Context(), []Write{payout(0)}); !errors.Is(err, ErrLost) {
		t.Errorf("got %v", err)
	}
	r.must(r.acceptLoss(t.Context()))
	r.add(0, 1)
}

func TestADamagedFileOfVersion2IsNotMigratedInPart(t *testing.T) {
	t.Parallel()
	r := newEarlierRig(t, "0.7.0-100", nil)
	r.flipBits(func(int) { r.readable(100, 100) })
}

func TestAFileThatCannotBeReplacedIsLeftAsItWas(t *testing.T) {
	for _, r := range []rig{newLegacyRig(t, 100), newEarlierRig(t, "0.7.0-100", nil)} {
		whole := r.bytes()
		r.must(os.MkdirAll(r.path+"-shm/in the way", 0o700)) // of the last steps, as a mount point is
		if _, err := r.swap(t.Context(), []Write{payout(0)}); err == nil || !bytes.Equal(whole, r.bytes()) {
			t.Errorf("it was changed, or gave %v", err)
		}
	}
}

func TestPruningReadsNoYoungJob(t *testing.T) {
	r := newRig(t)
	r.add(0, 100)
	r.restore(bytes.ReplaceAll(r.bytes(), []byte("id-50"), []byte("id-5X")))
	if pruned, err := r.prune(t.Context(), "n", time.Hour, false); pruned != 0 || err != nil {
		t.Errorf("got %d and %v", pruned, err)
	}
}

func TestEndedJobsAreListedByKeyUntilTheyArePruned(t *testing.T) {
	for _, r := range []rig{newRig(t), newLegacyRig(t, 100), newEarlierRig(t, "0.7.0-100", nil)} {
		listed := func() (count int) {
			from := slices.Concat([]byte("n\x00"), []byte{2}, make([]byte, 31))
			r.must(inChain(r.path, func(t *chain) error {
				return t.run("SELECT key FROM signers WHERE key > ? AND key < ?", func(*sqlite3.Stmt) error { count++; return nil }, from, append(from, 0xff))
			}))
			return count
		}
		r.add(0, 100)
		ending := payout(0)
		ending.Was, ending.Next.End = ending.Next.ID, []byte("end")
		_, err := r.swap(t.Context(), []Write{ending})
		before := listed()
		_, pruneErr := r.prune(t.Context(), "n", -100*365*24*time.Hour, true)
		if r.must(errors.Join(err, pruneErr)); before != 2*81 || listed() != 0 {
			t.Errorf("81 were listed in %d places, and in %d after pruning", before, listed())
		}
	}
}

// SQLite ends a transaction that meets a bad page or a full disk, and would commit each later statement by itself.
func TestATransactionThatFailsChangesNothing(t *testing.T) {
	r := newRig(t)
	r.add(0, 100)
	failures := 0
	for at, whole := pageSize, r.bytes(); at < len(whole); at += pageSize {
		damaged := bytes.Clone(whole)
		damaged[at+pageSize-1] ^= 1
		for what, try := range map[string]func() error{
			"a write": func() error { _, err := r.swap(t.Context(), []Write{payout(101)}); return err },
			"a prune": func() error { _, err := r.prune(t.Context(), "n", -time.Hour, true); return err },
		} {
			if r.restore(damaged); try() == nil {
				continue
			}
			if failures++; !bytes.Equal(r.bytes(), damaged) {
				t.Errorf("with page %d damaged, %s failed and changed the file", at/pageSize, what)
			}
		}
	}
	if failures < 10 {
		t.Errorf("only %d failed", failures)
	}
}
