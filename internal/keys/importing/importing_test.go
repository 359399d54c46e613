package importing

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"filippo.io/edwards25519"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/keys/sharefile"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func public(s *curve.Scalar) curve.Encoded {
	return curve.Encoded(new(edwards25519.Point).ScalarBaseMult(s).Bytes())
}

// source is a threshold of another deployment's holders.
type source struct {
	to      *dkg.Roster
	group   string
	dealers []sharefile.Identifier
	shares  [][]sharefile.Share // by dealer
}

func numbers(list ...uint32) (ids []sharefile.Identifier) {
	for _, n := range list {
		ids = append(ids, sharefile.Number(n))
	}
	return ids
}

func newSource(keys int, dealers []sharefile.Identifier) *source {
	s := &source{to: fixture.Seeded(1).Manifest.Roster(), group: "g", dealers: dealers, shares: make([][]sharefile.Share, len(dealers))}
	random := rand.NewChaCha8([32]byte{})
	for k := range keys {
		values := make([]curve.Scalar, len(dealers))
		var coefficient curve.Scalar
		for range dealers {
			var wide [64]byte
			_, _ = random.Read(wide[:])
			coefficient = curve.WideScalar(&wide)
			for i, dealer := range dealers {
				x := scalarOf(dealer)
				values[i].MultiplyAdd(&values[i], &x, &coefficient)
			}
		}
		verifying := map[sharefile.Identifier]curve.Encoded{}
		for i, dealer := range dealers {
			verifying[dealer] = public(&values[i])
		}
		for i, dealer := range dealers {
			s.shares[i] = append(s.shares[i], sharefile.Share{
				Label: fmt.Sprintf("k%03d", k), Key: ident.Key(public(&coefficient)), Threshold: len(dealers),
				Holder: dealer, Secret: frost.NewKeyShare([32]byte(values[i].Bytes())), Verifying: maps.Clone(verifying),
			})
		}
	}
	return s
}

func (s *source) deal(i int) (*File, error) {
	f, err := Deal(s.to, s.group, s.dealers, slices.Clone(s.shares[i]), [32]byte{})
	if err != nil {
		return nil, err
	}
	return Parse(fmt.Sprint("file", i), f.Bytes())
}

func (s *source) dealAll() (files []*File) {
	for i := range s.shares {
		files = append(files, must(s.deal(i)))
	}
	return files
}

// replace gives a holder another share, which its own file bears out.
func replace(share *sharefile.Share, secret curve.Scalar) {
	share.Secret = frost.NewKeyShare([32]byte(secret.Bytes()))
	share.Verifying[share.Holder] = public(&secret)
}

func TestHoldersAgreeWhateverTheirIdentifiersAndOrder(t *testing.T) {
	hashed := must(sharefile.ParseIdentifier(strings.Repeat("0c", 32)))
	s := newSource(300, append(numbers(300, 2), hashed))
	slices.Reverse(s.shares[1])
	files := s.dealAll()
	slices.Reverse(s.dealers)
	files[0] = must(s.deal(0))
	lots := must(Assemble(files, [32]byte{}))
	if len(lots) != 2 || len(lots[0].Labels)+len(lots[1].Labels) != 300 {
		t.Fatalf("got %d lots", len(lots))
	}
	others := newSource(300, numbers(1, 2, 3))
	if must(others.deal(0)).ID() != files[0].ID() {
		t.Error("other holders of the same keys need another ID")
	}
}

func TestAWrongRepeatedOrMissingDealingIsNamed(t *testing.T) {
	for want, spoil := range map[string]func(*source, []*File) []*File{
		"holder 5 is missing":                         func(_ *source, f []*File) []*File { return slices.Delete(f, 2, 3) },
		"holder 2 is given twice, as file1 and file1": func(_ *source, f []*File) []*File { return append(f, f[1]) },
		`"k002": holder 7 (file3) dealt a wrong share`: func(s *source, f []*File) []*File {
			replace(&s.shares[3][2], curve.ScalarOf(9))
			s.shares[3][2].Verifying[s.dealers[0]] = curve.Encoded{} // and it accuses another
			return append(f[:3], must(s.deal(3)))
		},
		`holder 7 (file3) dealt for group "h"`: func(s *source, f []*File) []*File {
			s.group = "h"
			return append(f[:3], must(s.deal(3)))
		},
		"holder 7 (file3) dealt for cluster": func(s *source, f []*File) []*File {
			s.to = fixture.Seeded(2).Manifest.Roster()
			return append(f[:3], must(s.deal(3)))
		},
		"holder 7 (file3) dealt 2 keys": func(s *source, f []*File) []*File {
			s.shares[3] = s.shares[3][:2]
			return append(f[:3], must(s.deal(3)))
		},
		"\n  holder 7 (file3) dealt the keys and labels": func(s *source, f []*File) []*File {
			s.shares[3][0].Label = "x"
			return append(f[:3], must(s.deal(3)))
		},
		"dealing of holder 5: a signature": func(_ *source, f []*File) []*File {
			f[2].lots[0].dealing = f[1].lots[0].dealing
			return f
		},
		"min_signers is wrong": func(s *source, _ []*File) []*File {
			s.dealers = s.dealers[:3]
			s.shares = s.shares[:3]
			for _, shares := range s.shares {
				for k := range shares {
					shares[k].Threshold = 3
				}
			}
			return s.dealAll()
		},
	} {
		s := newSource(3, numbers(1, 2, 5, 7))
		lots, err := Assemble(spoil(s, s.dealAll()), [32]byte{})
		if lots != nil || err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAHolderIsToldWhatIsWrongWithItsShares(t *testing.T) {
	for want, spoil := range map[string]func(*source, []sharefile.Share){
		"exactly that many":        func(s *source, _ []sharefile.Share) { s.dealers = numbers(1, 2, 3) },
		"named twice":              func(s *source, _ []sharefile.Share) { s.dealers = numbers(1, 1) },
		"not among the dealers":    func(s *source, _ []sharefile.Share) { s.dealers = numbers(2, 3) },
		"has no holder 9":          func(s *source, _ []sharefile.Share) { s.dealers = numbers(1, 9) },
		"group:":                   func(s *source, _ []sharefile.Share) { s.group = "*" },
		"this has 0":               func(s *source, _ []sharefile.Share) { s.shares[0] = nil },
		"label:":                   func(_ *source, own []sharefile.Share) { own[1].Label = "" },
		"listed twice":             func(_ *source, own []sharefile.Share) { own[1].Label = own[0].Label },
		"are the same key":         func(_ *source, own []sharefile.Share) { own[1].Key = own[0].Key },
		"differs from the other":   func(_ *source, own []sharefile.Share) { own[1].Group = "h" },
		"does not fit":             func(_ *source, own []sharefile.Share) { own[1].Secret = own[0].Secret },
		"is the whole private key": func(_ *source, own []sharefile.Share) { own[1].Key = ident.Key(own[1].Verifying[own[1].Holder]) },
	} {
		s := newSource(2, numbers(1, 2))
		spoil(s, s.shares[0])
		if _, err := s.deal(0); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestTheLargestImportFitsItsLimits(t *testing.T) {
	s := newSource(60, numbers(1, 2, 3, 4, 5, 6, 7, 8, 9))
	s.to = must(fixture.New(rand.NewChaCha8([32]byte{}), 8, 9, 1, frost.FROST3)).Manifest.Roster()
	for _, shares := range s.shares {
		for k := range shares {
			shares[k].Label = fmt.Sprintf("%0*d", ident.MaxName, k)
		}
	}
	files := s.dealAll()
	lot := must(Assemble(files, [32]byte{}))[0]
	lot.Import.Lots = make([]ident.Digest, service.MaxLots)
	if size := len(codec.Append(nil, lot.LotFields)); size > pb.MaxRequestBytes-1024 {
		t.Errorf("a lot takes %d bytes", size)
	}
	if len(lot.Labels)*service.MaxLots < MaxKeys || len(files[0].Bytes())/60*MaxKeys > maxFile {
		t.Errorf("a lot has %d keys, and a file of 60 takes %d bytes", len(lot.Labels), len(files[0].Bytes()))
	}
}

func FuzzAssemble(f *testing.F) {
	files := newSource(1, numbers(1, 2)).dealAll()
	sound := files[1].Bytes()
	f.Add(sound[:len(sound)-sha256.Size])
	f.Fuzz(func(t *testing.T, data []byte) {
		sum := sha256.Sum256(data)
		file, err := Parse("fuzzed", slices.Concat(data, sum[:]))
		if err != nil {
			return
		}
		if _, err := Assemble([]*File{file}, sum); err == nil {
			t.Fatal("one dealing was enough")
		}
		lots, err := Assemble([]*File{file, files[0]}, sum)
		if err == nil && lots[0].Lot().Digest() != files[0].digests()[0] {
			t.Fatal("one holder changed the import")
		}
	})
}
