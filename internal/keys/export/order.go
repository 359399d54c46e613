// Package export gives chosen keys to holders outside the cluster, by resharing (rule 35).
//
// Everyone works on a [Folder], which nobody needs to trust. Dealers and receivers each
// sign its order. Once all have, each dealer deals its shares. Each receiver then checks and
// stores its own, and signs a receipt. No step has a whole key, or goes through a coordinator.
//
// The first line of a dealing is "oncesig export dealing v1".
package export

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/base/textfile"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/trust/manifest"
)

// MaxKeys is the most keys in one order.
const MaxKeys = 100_000

// Key is a key as an order names it. Nobody can read thousands of IDs, so operators
// judge an order by its groups and labels, and each dealer checks that those are true.
type Key struct {
	ID           ident.Key
	Group, Label string
}

// Terms is what an order says.
type Terms struct {
	Epoch     ident.ClusterID
	Parties   []manifest.Card // all of the epoch's, so that receivers need no manifest
	Dealers   ident.PartySet
	Receivers []manifest.Card
	Threshold int // of the receivers
	Keys      []Key
}

// Order is sound terms, which must not change.
type Order struct {
	Terms
	ID ident.Digest
}

// Draft orders some of an epoch's parties to deal keys to the receivers.
func Draft(m *manifest.Manifest, dealers ident.PartySet, receivers []manifest.Card, threshold int, keys []Key) (*Order, error) {
	receivers = slices.SortedFunc(slices.Values(receivers), func(a, b manifest.Card) int { return int(a.Number) - int(b.Number) })
	t := Terms{Epoch: m.Cluster().ID, Parties: m.Parties, Dealers: dealers, Receivers: receivers, Threshold: threshold, Keys: keys}
	if err := t.Fits(m); err != nil {
		return nil, err
	}
	return newOrder(t)
}

func newOrder(t Terms) (*Order, error) {
	if err := t.check(); err != nil {
		return nil, err
	}
	return &Order{Terms: t, ID: sha256.Sum256(codec.Append([]byte("oncesig export order v1\x00"), t.appendTo))}, nil
}

func (t *Terms) appendTo(c *codec.Codec) {
	card := func(card *manifest.Card, c *codec.Codec) { c.Fixed(new(card.Fingerprint())[:]) }
	c.Fixed(t.Epoch[:])
	codec.List(c, &t.Parties, ident.MaxParties, card)
	codec.Uint(c, &t.Dealers)
	codec.List(c, &t.Receivers, ident.MaxParties, card)
	codec.Uint(c, &t.Threshold)
	codec.List(c, &t.Keys, MaxKeys, func(k *Key, c *codec.Codec) {
		c.Fixed(k.ID[:])
		c.String(&k.Group, ident.MaxName)
		c.String(&k.Label, ident.MaxName)
	})
}

func (t *Terms) check() error {
	switch {
	case !numbered(t.Parties) || t.Dealers == 0 || !(ident.Cluster{Parties: len(t.Parties)}).Everyone().Covers(t.Dealers):
		return errors.New("the dealers must be among the parties")
	case !numbered(t.Receivers):
		return fmt.Errorf("the receivers' cards must come from `oncesig party init`, with the numbers 1 to N, and N at most %d", ident.MaxParties)
	case t.Threshold < 2:
		return errors.New("the receivers' threshold must be 2 or more, or each would hold whole keys")
	case t.Threshold > len(t.Receivers):
		return fmt.Errorf("a threshold of %d takes as many receivers, not %d", t.Threshold, len(t.Receivers))
	case len(t.Keys) == 0 || len(t.Keys) > MaxKeys:
		return fmt.Errorf("an order names 1 to %d keys, not %d; draft several", MaxKeys, len(t.Keys))
	}
	seen := make(map[ident.Key]bool, len(t.Keys))
	for _, k := range t.Keys {
		switch {
		case seen[k.ID]:
			return fmt.Errorf("key %v is listed twice", k.ID)
		case k.Group == "" || len(k.Group) > ident.MaxName || len(k.Label) > ident.MaxName:
			return fmt.Errorf("key %v must have its group and label, as `oncesig keys list` prints them", k.ID)
		}
		seen[k.ID] = true
	}
	for i := range t.Receivers {
		if slices.ContainsFunc(t.Receivers[:i], t.Receivers[i].Overlaps) {
			return fmt.Errorf("receiver %d's card repeats a key of another's, so one holder would get two shares", i+1)
		}
	}
	return nil
}

func numbered(cards []manifest.Card) bool {
	for i := range cards {
		if !cards[i].IsParty() || int(cards[i].Number) != i+1 {
			return false
		}
	}
	return len(cards) <= ident.MaxParties
}

// Fits is an error unless t of the manifest's parties are the dealers, and no party of any epoch is a receiver.
func (t *Terms) Fits(m *manifest.Manifest) error {
	same := func(a, b manifest.Card) bool { return a.Fingerprint() == b.Fingerprint() }
	switch c := m.Cluster(); {
	case m.Binding == frost.BIP445:
		return dkg.ErrCurve
	case t.Epoch != c.ID || !slices.EqualFunc(t.Parties, m.Parties, same):
		return errors.New("the order is for another cluster or epoch than the manifest")
	case t.Dealers.Len() != c.Threshold || !c.Everyone().Covers(t.Dealers):
		return fmt.Errorf("an export takes exactly %d of the %d parties as dealers, not %v", c.Threshold, c.Parties, t.Dealers)
	}
	for epoch := range m.Epochs() {
		for i := range t.Receivers {
			if slices.ContainsFunc(epoch.Parties, t.Receivers[i].Overlaps) {
				return fmt.Errorf("receiver %d's card repeats a key of a party; each receiver runs `oncesig party init` afresh", t.Receivers[i].Number)
			}
		}
	}
	return nil
}

// Shape is the receivers' threshold and number, as in "2-of-3".
func (t *Terms) Shape() string { return fmt.Sprintf("%d-of-%d", t.Threshold, len(t.Receivers)) }

// Weakens reports whether the receivers have a lower threshold than the parties, or are fewer.
func (t *Terms) Weakens() bool {
	return t.Threshold < t.Dealers.Len() || len(t.Receivers) < len(t.Parties)
}

// batches cuts the order into runs. The receivers' roster has the order's ID, so every dealing is bound to that.
func (o *Order) batches() (all []*dkg.Export) {
	from := roster(o.Epoch, o.Dealers.Len(), o.Parties)
	to := roster(ident.ClusterID(o.ID), o.Threshold, o.Receivers)
	for keys := range slices.Chunk(o.Keys, dkg.MaxKeys) {
		x := &dkg.Export{From: from, To: to, Dealers: o.Dealers}
		for _, k := range keys {
			x.Keys = append(x.Keys, k.ID)
		}
		all = append(all, x)
	}
	return all
}

func roster(id ident.ClusterID, threshold int, cards []manifest.Card) *dkg.Roster {
	var identities []ed25519.PublicKey
	var encryption []*ecdh.PublicKey
	for _, card := range cards {
		identities = append(identities, card.Identity)
		encryption = append(encryption, card.Encryption)
	}
	return dkg.NewRoster(ident.Cluster{ID: id, Threshold: threshold, Parties: len(cards)}, identities, encryption)
}

var orderFormat = textfile.Format{
	Name: "export order", Public: true, Version: 1, MaxBytes: 64 << 20,
	Comment: "Keys that are to leave a cluster, and who gets them. Read it with `oncesig keys export show`.",
}

type orderFile struct {
	textfile.Header
	Epoch     textfile.Hex        `toml:"epoch"`
	Dealers   []int               `toml:"dealers"`
	Threshold int                 `toml:"threshold"`
	Receivers []manifest.CardText `toml:"receiver"`
	Parties   []manifest.CardText `toml:"party"`
	Keys      []keyText           `toml:"key"`
}

type keyText struct {
	ID    textfile.Hex `toml:"id"`
	Group string       `toml:"group"`
	Label string       `toml:"label"`
}

// Text is the order's file.
func (o *Order) Text() []byte {
	file := orderFile{Epoch: textfile.ToHex(o.Epoch[:]), Threshold: o.Threshold, Receivers: manifest.CardTexts(o.Receivers), Parties: manifest.CardTexts(o.Parties)}
	for p := range o.Dealers.All() {
		file.Dealers = append(file.Dealers, int(p))
	}
	for _, k := range o.Keys {
		file.Keys = append(file.Keys, keyText{ID: textfile.ToHex(k.ID[:]), Group: k.Group, Label: k.Label})
	}
	return orderFormat.Encode(&file)
}

// ReadOrder reads an order's file.
func ReadOrder(r io.Reader) (*Order, error) {
	text, err := io.ReadAll(io.LimitReader(r, int64(orderFormat.MaxBytes)))
	if err != nil {
		return nil, err
	}
	return parseOrder(text)
}

func parseOrder(text []byte) (*Order, error) {
	var file orderFile
	if err := orderFormat.Decode(text, &file); err != nil {
		return nil, err
	}
	t := Terms{Threshold: file.Threshold, Keys: make([]Key, len(file.Keys))}
	var errs [4]error
	t.Parties, errs[0] = manifest.PartyCards(file.Parties)
	t.Receivers, errs[1] = manifest.PartyCards(file.Receivers)
	t.Dealers, errs[2] = Dealers(file.Dealers)
	errs[3] = file.Epoch.Into(t.Epoch[:], "epoch")
	if err := errors.Join(errs[:]...); err != nil {
		return nil, err
	}
	for i, k := range file.Keys {
		t.Keys[i] = Key{Group: k.Group, Label: k.Label}
		if err := k.ID.Into(t.Keys[i].ID[:], "a key's id"); err != nil {
			return nil, err
		}
	}
	return newOrder(t)
}

// Dealers is the set of parties with those numbers.
func Dealers(numbers []int) (set ident.PartySet, _ error) {
	for _, n := range numbers {
		if n < 1 || n > ident.MaxParties {
			return 0, fmt.Errorf("no dealer can have the number %d", n)
		}
		set = set.With(ident.Party(n))
	}
	return set, nil
}
