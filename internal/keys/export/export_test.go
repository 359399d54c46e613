package export

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/crypto/ec"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/keys/sharefile"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/secret"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

const fourDealers ident.PartySet = 1<<2 | 1<<3 | 1<<5 | 1<<7

// site is a 4-of-7 cluster whose group "tenant" goes to 2-of-3 receivers.
type site struct {
	*fixture.Cluster
	t         testing.TB
	records   []*dkg.Record
	stranded  []*dkg.Record // those of them that are not confirmed
	keys      []Key
	treasury  Key
	receivers []*secret.Party
	admins    []*secret.Admin
	cards     []manifest.Card
	announced int
}

func newSite(tb testing.TB) *site {
	s := &site{Cluster: fixture.Seeded(1), t: tb}
	s.keys = s.makeKeys("tenant", 3)[1:]
	s.treasury = s.makeKeys("treasury", 1)[0]
	s.keys = append(s.keys, s.makeKeys("tenant", 1)...)
	random := rand.NewChaCha8([32]byte{3}) // each process of a fuzzer must come to the same order
	for i := range 3 {
		self, admin, err := secret.NewOperator(random, ident.Party(i+1))
		s.check(err)
		s.receivers = append(s.receivers, self)
		s.admins = append(s.admins, admin)
		s.cards = append(s.cards, *self.Card())
	}
	return s
}

func (s *site) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *site) refused(err error, want string) {
	s.t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		s.t.Errorf("got %v, want %q", err, want)
	}
}

func (s *site) makeKeys(group string, count int) (keys []Key) {
	run := &dkg.Run{Group: group}
	for i := range count {
		run.Labels = append(run.Labels, fmt.Sprint(len(s.records), "-", i))
	}
	return s.makeRun(run)
}

func (s *site) makeRun(run *dkg.Run) (keys []Key) {
	var members []*dkg.Member
	var dealings [][]byte
	for _, p := range s.Parties {
		m := store.NewMember(s.Manifest, p)
		members = append(members, m)
		dealings = append(dealings, m.Publish(run, must(m.Deal(run, [32]byte{}))))
	}
	t, made, err := members[0].Check(run, dealings)
	s.check(err)
	rec := &dkg.Record{Transcript: t.Bytes}
	for _, m := range members {
		rec.Endorsements = append(rec.Endorsements, m.Endorse(dkg.Stored, t.ID))
	}
	s.records = append(s.records, rec)
	for i := range made {
		keys = append(keys, Key{ID: made[i].ID, Group: run.Group, Label: run.Labels[i]})
	}
	return keys
}

func (s *site) draft(keys ...Key) *Folder {
	dir := s.t.TempDir()
	must(Create(dir, must(Draft(s.Manifest, fourDealers, s.cards, 2, keys))))
	return must(Open(dir))
}

func (s *site) signed(keys ...Key) *Folder {
	f := s.draft(keys...)
	s.signAll(f)
	return f
}

func (s *site) signAll(f *Folder) {
	for p := range f.Dealers.All() {
		s.check(f.Sign(s.Admins[p-1], s.Parties[p-1]))
	}
	for i := range s.receivers {
		s.check(f.Sign(s.admins[i], s.receivers[i]))
	}
}

func (s *site) dealer(p ident.Party) Dealer {
	return Dealer{
		Manifest: s.Manifest, Secret: s.Parties[p-1],
		Transcripts: func(yield func(Stored, error) bool) {
			for _, rec := range s.records {
				if !yield(Stored{rec, store.Kept{Confirmed: !slices.Contains(s.stranded, rec)}}, nil) {
					return
				}
			}
		},
		Announce: func(*Consent) error {
			s.announced++
			return nil
		},
	}
}

func (s *site) dealt(keys ...Key) *Folder {
	f := s.signed(keys...)
	for p := range fourDealers.All() {
		s.check(f.Deal(s.dealer(p)))
	}
	return f
}

// dealsNothing has party 2 try.
func (s *site) dealsNothing(f *Folder, d Dealer, want string) {
	s.t.Helper()
	s.refused(f.Deal(d), want)
	if files := must(filepath.Glob(filepath.Join(f.dir, "*.dealing"))); len(files) > 0 || s.announced > 0 {
		s.t.Errorf("it wrote %q, and announced %d exports", files, s.announced)
	}
}

func (s *site) receive(f *Folder, receiver int) ([]sharefile.Share, error) {
	path := filepath.Join(s.t.TempDir(), "shares")
	if err := f.Receive(s.receivers[receiver-1], path); err != nil {
		return nil, err
	}
	return sharefile.Read(bytes.NewReader(must(os.ReadFile(path))), MaxKeys)
}

func (s *site) copyFile(from *Folder, name string, to *Folder, as string) {
	s.check(os.WriteFile(filepath.Join(to.dir, as), must(os.ReadFile(filepath.Join(from.dir, name))), 0o600))
}

func public(x curve.Scalar) curve.Encoded {
	point := make([]curve.Eighth, 1)
	encoded := make([]curve.Encoded, 1)
	curve.BaseMult(point, []curve.Scalar{x})
	return must(encoded, curve.Encode(encoded, point))[0]
}

func TestAnyThresholdOfReceiversHoldsTheKeys(t *testing.T) {
	s := newSite(t)
	keys := append(s.makeKeys("tenant", dkg.MaxKeys), s.keys...)
	f := s.dealt(keys...)
	var shares [4][]sharefile.Share
	for r := 1; r <= 3; r++ {
		s.refused(f.Received(), fmt.Sprint("the receipt of receiver ", r, " is missing"))
		shares[r] = must(s.receive(f, r))
	}
	s.check(f.Received())
	for _, i := range []int{0, dkg.MaxKeys - 1, dkg.MaxKeys, len(keys) - 1} {
		for _, pair := range [][]uint8{{1, 2}, {1, 3}, {2, 3}} {
			var whole curve.Scalar
			for _, r := range pair {
				share := shares[r][i]
				whole.MultiplyAdd(new(curve.Scalar(frost.Lagrange(ec.Ed25519, pair, r))), new(curve.Scalar(share.Secret.Scalar(ec.Ed25519))), &whole)
				if (Key{share.Key, share.Group, share.Label}) != keys[i] || shares[1][i].Verifying[share.Holder] != public(curve.Scalar(share.Secret.Scalar(ec.Ed25519))) {
					t.Fatalf("receiver %d has a wrong line for key %d", r, i)
				}
			}
			if ident.Key(public(whole)) != keys[i].ID {
				t.Errorf("receivers %v do not hold key %d", pair, i)
			}
		}
	}
}

func TestNobodyDealsBeforeEveryoneHasSigned(t *testing.T) {
	s := newSite(t)
	other := s.signed(s.keys[0])
	for _, name := range []string{"party2", "party7", "receiver3"} {
		f := s.signed(s.keys...)
		s.check(os.Remove(filepath.Join(f.dir, name+".signature")))
		s.dealsNothing(f, s.dealer(2), name+".signature")
		s.copyFile(f, "party3.signature", f, name+".signature")
		s.dealsNothing(f, s.dealer(2), "did not sign it for this order")
		s.copyFile(other, name+".signature", f, name+".signature")
		s.dealsNothing(f, s.dealer(2), "did not sign it for this order")
	}
}

func TestThreeOperatorsCannotExport(t *testing.T) {
	s := newSite(t)
	terms := s.draft(s.keys...).Terms
	terms.Dealers = terms.Dealers.Without(7)
	f := must(Create(t.TempDir(), must(newOrder(terms))))
	s.signAll(f)
	s.dealsNothing(f, s.dealer(2), "exactly 4 of the 7")
	s.dealsNothing(s.signed(s.keys...), s.dealer(1), ErrStranger.Error())
}

func TestConsentTakesTheAdminKeyAndTheSecret(t *testing.T) {
	s := newSite(t)
	f := s.signed(s.keys...)
	s.refused(f.Sign(s.Admins[0], s.Parties[6]), "does not belong")
	for _, stolen := range []ed25519.PrivateKey{s.Admins[6].Key(), s.Parties[6].Identity()} {
		c := &Consent{Order: f.ID}
		copy(c.admin[:], ed25519.Sign(stolen, c.statement()))
		c.seal = c.admin
		s.check(os.WriteFile(filepath.Join(f.dir, "party7.signature"), c.Text(), 0o600))
		s.dealsNothing(f, s.dealer(2), "party 7 did not sign")
	}
}

func TestTheIDCoversEveryTerm(t *testing.T) {
	s := newSite(t)
	order := s.draft(s.keys...).Order
	stranger := fixture.Seeded(2).Manifest.Parties[0]
	for name, edit := range map[string]func(*Terms){
		"epoch":     func(t *Terms) { t.Epoch[0]++ },
		"party":     func(t *Terms) { t.Parties[0] = stranger },
		"dealers":   func(t *Terms) { t.Dealers = t.Dealers.Without(2).With(1) },
		"receiver":  func(t *Terms) { t.Receivers[0].Encryption = stranger.Encryption },
		"threshold": func(t *Terms) { t.Threshold++ },
		"key":       func(t *Terms) { t.Keys[0].ID = s.treasury.ID },
		"group":     func(t *Terms) { t.Keys[0].Group += "x" },
		"label":     func(t *Terms) { t.Keys[0].Label += "x" },
	} {
		terms := must(parseOrder(order.Text())).Terms
		edit(&terms)
		if must(newOrder(terms)).ID == order.ID {
			t.Errorf("the ID does not cover the %s", name)
		}
	}
}

func TestAnOrderCountsOnlyInItsEpoch(t *testing.T) {
	s := newSite(t)
	f := s.signed(s.keys...)
	old := s.Cluster
	s.Cluster = must(s.Succeed(rand.NewChaCha8([32]byte{4}), 4, 7, fourDealers))
	s.dealsNothing(f, s.dealer(2), "another cluster or epoch")
	_, err := Draft(s.Manifest, fourDealers, old.Manifest.Parties[:2], 2, s.keys)
	s.refused(err, "repeats a key of a party")
}

func TestNoOrderGivesOneHolderAKey(t *testing.T) {
	s := newSite(t)
	twice := slices.Clone(s.cards)
	twice[2].Encryption = twice[0].Encryption
	for want, c := range map[string]struct {
		cards     []manifest.Card
		threshold int
		keys      []Key
	}{
		"must be 2 or more":          {s.cards, 1, s.keys},
		"takes as many receivers":    {s.cards, 4, s.keys},
		"repeats a key of another's": {twice, 2, s.keys},
		"repeats a key of a party":   {s.Manifest.Parties[:3], 2, s.keys},
		"the numbers 1 to N":         {s.cards[1:], 2, s.keys},
		"is listed twice":            {s.cards, 2, []Key{s.keys[0], s.keys[0]}},
		"must have its group":        {s.cards, 2, []Key{{ID: s.keys[0].ID}}},
		"draft several":              {s.cards, 2, make([]Key, MaxKeys+1)},
	} {
		_, err := Draft(s.Manifest, fourDealers, c.cards, c.threshold, c.keys)
		s.refused(err, want)
	}
}

func TestOnlyStoredKeysLeaveAndUnderTheirOwnNames(t *testing.T) {
	s := newSite(t)
	child := s.keys[0]
	child.ID = must(service.SigningKey(frost.FROST3, child.ID, "customer/1"))
	s.dealsNothing(s.signed(child), s.dealer(2), "only with its parent")
	s.dealsNothing(s.signed(s.keys[0], Key{s.treasury.ID, "tenant", s.treasury.Label}), s.dealer(2), `of group "treasury"`)
	s.dealsNothing(s.signed(Key{s.keys[1].ID, "tenant", s.keys[0].Label}), s.dealer(2), "tell the other operators")
	s.records[0].Endorsements[6][0] ^= 1
	s.dealsNothing(s.signed(s.keys...), s.dealer(2), dkg.ErrSignature.Error())
	s.records[0].Transcript = nil
	s.dealsNothing(s.signed(s.keys...), s.dealer(2), "no transcript that can be read")
	s.check(s.signed(s.treasury).Deal(s.dealer(2)))
}

func TestNothingIsDealtUnrecorded(t *testing.T) {
	s := newSite(t)
	d := s.dealer(2)
	d.Announce = func(*Consent) error { return errors.New("disk full") }
	s.dealsNothing(s.signed(s.keys...), d, "disk full")
}

func TestABadDealingGivesNoShareAndNamesItsDealer(t *testing.T) {
	s := newSite(t)
	f := s.dealt(s.keys...)
	path := filepath.Join(f.dir, "party5.dealing")
	good := must(os.ReadFile(path))
	refused := func(want string) {
		t.Helper()
		_, err := s.receive(f, 1)
		s.refused(err, want)
		s.refused(f.Received(), "the receipt of receiver 1 is missing")
	}
	s.check(os.Remove(path))
	refused("the dealing of party 5 is missing")
	s.check(os.WriteFile(path, good[:len(good)-1], 0o600))
	refused("party5.dealing: it is damaged")
	s.copyFile(f, "party3.dealing", f, "party5.dealing")
	refused("dealing of party 5")
	s.cards[2].Approval = fixture.Seeded(2).Manifest.Parties[0].Approval
	other := s.draft(s.keys...)
	for p := range fourDealers.All() {
		name := fmt.Sprint("party", p, ".dealing")
		s.copyFile(f, name, other, name)
	}
	f = other
	refused("dealing of party 2")
}

func TestADealerThatDealsTwiceCannotLoseTheKeys(t *testing.T) {
	s := newSite(t)
	f := s.dealt(s.keys...)
	first := filepath.Join(t.TempDir(), "shares")
	s.check(f.Receive(s.receivers[0], first))
	s.check(f.Receive(s.receivers[0], first))
	s.refused(f.Deal(s.dealer(3)), "never overwritten")

	s.check(os.Remove(filepath.Join(f.dir, "party3.dealing")))
	s.check(f.Deal(s.dealer(3)))
	must(s.receive(f, 2))
	must(s.receive(f, 3))
	if err := f.Receive(s.receivers[0], first); !errors.Is(err, fs.ErrExist) {
		t.Errorf("receiving other shares into the same file: %v", err)
	}
	if err := f.Received(); !errors.Is(err, ErrSplit) {
		t.Errorf("got %v", err)
	}
	s.copyFile(f, "receiver2.receipt", f, "receiver1.receipt")
	s.refused(f.Received(), "receiver 1 did not sign")
	must(s.receive(f, 1))
	s.check(f.Received())
}

func FuzzFiles(f *testing.F) {
	s := newSite(f)
	folder := s.dealt(s.keys...)
	for _, name := range []string{orderName, "party2.signature", "party2.dealing"} {
		f.Add(must(os.ReadFile(filepath.Join(folder.dir, name))))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		_, _ = parseDealing(text, 1)
		if c, err := ParseConsent(text); err == nil && c.By(s.Manifest.Party(2)) && c.Order != folder.ID {
			t.Error("a consent counts for another order")
		}
		if o, err := parseOrder(text); err == nil && (must(parseOrder(o.Text())).ID != o.ID || len(o.batches()) == 0) {
			t.Error("an order changed as it was written")
		}
	})
}

// importKey brings in the same key under any name.
func (s *site) importKey(group string, revision uint64) Key {
	key := Key{ID: ident.Key(public(curve.ScalarOf(2))), Group: group, Label: "old"}
	lot := &dkg.Lot{Group: group, Labels: []string{key.Label}, Keys: []ident.Key{key.ID}, Holders: []string{"ann", "bob"}}
	var dealings [][]byte
	for i := range lot.Holders {
		h := s.Manifest.Roster().Holder(lot, i, []curve.Scalar{curve.ScalarOf(1)})
		dealings = append(dealings, h.Publish(must(h.Deal([32]byte{byte(i)}))))
	}
	run := &dkg.Run{Group: group, Labels: lot.Labels, Imported: lot.Keys, Revision: revision}
	t, _, err := store.NewMember(s.Manifest, s.Parties[0]).CheckLot(run, lot, dealings, make([][]byte, len(s.Parties)))
	s.check(err)
	rec := &dkg.Record{Transcript: t.Bytes}
	for _, p := range s.Parties {
		rec.Endorsements = append(rec.Endorsements, store.NewMember(s.Manifest, p).Endorse(dkg.Stored, t.ID))
	}
	s.records = append(s.records, rec)
	return key
}

func TestNoKeyLeavesUnderTheNameOfAStrandedImport(t *testing.T) {
	for _, revision := range []uint64{1, 3} {
		s := newSite(t)
		stranded := s.importKey("trial", revision)
		s.stranded = slices.Clone(s.records[len(s.records)-1:])
		s.dealsNothing(s.signed(stranded), s.dealer(2), "confirmed no import")
		confirmed := s.importKey("retail", 2)
		for range 2 {
			slices.Reverse(s.records)
			s.dealsNothing(s.signed(stranded), s.dealer(2), `it is "old" of group "retail"`)
		}
		must(s.receive(s.dealt(confirmed), 1))
	}
}

func TestAVoidKeyLeavesOnlyUnderALabelThatIsFree(t *testing.T) {
	s := newSite(t)
	keys := s.makeKeys("retail", 2)
	void := s.makeRun(&dkg.Run{Serial: 1, Group: "retail", Labels: []string{keys[0].Label}})[0]
	s.stranded = slices.Clone(s.records[len(s.records)-1:])
	for _, key := range keys {
		void.Label = key.Label
		s.dealsNothing(s.signed(void), s.dealer(2), "names another key")
		slices.Reverse(s.records)
	}
	void.Label = "free"
	must(s.receive(s.dealt(void, keys[0]), 1))
}
