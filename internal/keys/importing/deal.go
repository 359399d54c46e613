package importing

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/crypto/ec"
	"keelway.example/oncesig/internal/keys/sharefile"
)

// lotBytes leaves room in one call for the digests of all the lots. An import's ID depends on it.
const lotBytes = 400 << 10

// Deal deals one holder's shares to a cluster's parties, for a group. The dealers are a threshold
// of the old holders, this one among them. It reorders the shares.
func Deal(to *dkg.Roster, group string, dealers []sharefile.Identifier, shares []sharefile.Share, fresh [32]byte) (*File, error) {
	if len(shares) == 0 || len(shares) > MaxKeys {
		return nil, fmt.Errorf("an import has 1 to %d keys, and this has %d", MaxKeys, len(shares))
	}
	// Holders must agree on the order of both lists, however each has written them.
	slices.SortFunc(shares, func(a, b sharefile.Share) int { return strings.Compare(a.Label, b.Label) })
	dealers = slices.SortedFunc(slices.Values(dealers), func(a, b sharefile.Identifier) int { return bytes.Compare(a[:], b[:]) })

	f := &File{Cluster: to.Cluster, Group: group, Holders: dealers, Self: slices.Index(dealers, shares[0].Holder)}
	if err := f.checkDealers(&shares[0]); err != nil {
		return nil, err
	}
	parts := split(shares, len(dealers)*dkg.BytesPerKey(to.Cluster))
	for _, part := range parts {
		f.lots = append(f.lots, describe(part, dealers))
	}
	if err := f.checkList(); err != nil {
		return nil, err
	}
	err := eachLot(len(parts), func(i int) error {
		if err := f.checkShares(parts[i], shares[0].Group); err != nil {
			return err
		}
		return f.deal(to, i, parts[i], fresh)
	})
	if err != nil {
		return nil, err
	}
	return f, nil
}

// eachLot uses every core, and returns the error of the first lot that has one.
func eachLot(lots int, do func(i int) error) error {
	errs := make([]error, lots)
	var work errgroup.Group
	work.SetLimit(runtime.GOMAXPROCS(0))
	for i := range lots {
		work.Go(func() error {
			errs[i] = do(i)
			return errs[i]
		})
	}
	if work.Wait() == nil {
		return nil
	}
	return errs[slices.IndexFunc(errs, func(err error) bool { return err != nil })]
}

func (f *File) checkDealers(own *sharefile.Share) error {
	switch {
	case own.Threshold > dkg.MaxHolders:
		return fmt.Errorf("min_signers is %d, and keys can be imported only if it is %d or less", own.Threshold, dkg.MaxHolders)
	case len(slices.Compact(slices.Clone(f.Holders))) < len(f.Holders):
		return errors.New("a dealer is named twice")
	case len(f.Holders) != own.Threshold:
		return fmt.Errorf("min_signers is %d, so name exactly that many dealers, not %d", own.Threshold, len(f.Holders))
	case f.Self < 0:
		return fmt.Errorf("these are the shares of holder %v, who is not among the dealers", own.Holder)
	}
	return nil
}

func split(shares []sharefile.Share, dealtBytes int) (parts [][]sharefile.Share) {
	start := 0
	size := 0
	for i := range shares {
		size += dealtBytes + len(ident.Key{}) + len(shares[i].Label)
		if size >= lotBytes || i+1-start == dkg.MaxKeys || i+1 == len(shares) {
			parts = append(parts, shares[start:i+1])
			start = i + 1
			size = 0
		}
	}
	return parts
}

func describe(shares []sharefile.Share, dealers []sharefile.Identifier) lot {
	var l lot
	for i := range shares {
		l.labels = append(l.labels, shares[i].Label)
		l.keys = append(l.keys, shares[i].Key)
	}
	points := make([]curve.Encoded, len(shares))
	for _, dealer := range dealers {
		for i := range shares {
			points[i] = shares[i].Verifying[dealer]
		}
		l.views = append(l.views, view(points))
	}
	return l
}

func view(verifying []curve.Encoded) ident.Digest {
	h := sha256.New()
	for i := range verifying {
		h.Write(verifying[i][:])
	}
	return ident.Digest(h.Sum(nil))
}

// checkShares catches on the holder's own machine what would otherwise fail the import.
func (f *File) checkShares(shares []sharefile.Share, oldGroup string) error {
	secrets := secretsOf(shares)
	defer clear(secrets)
	points := make([]curve.Eighth, len(shares))
	curve.BaseMult(points, secrets)
	public := make([]curve.Encoded, len(shares))
	if err := curve.Encode(public, points); err != nil {
		return err
	}
	for i := range shares {
		if err := f.checkShare(&shares[i], public[i], oldGroup); err != nil {
			return fmt.Errorf("the key labelled %q: %w", shares[i].Label, err)
		}
	}
	return nil
}

func (f *File) checkShare(s *sharefile.Share, public curve.Encoded, oldGroup string) error {
	for _, dealer := range f.Holders {
		if _, listed := s.Verifying[dealer]; !listed {
			return fmt.Errorf("verifying_shares has no holder %v", dealer)
		}
	}
	switch {
	case s.Holder != f.Holders[f.Self] || s.Threshold != len(f.Holders) || s.Group != oldGroup:
		return errors.New("its identifier, min_signers or group differs from the other keys'; import each kind by itself")
	case ident.Key(public) == s.Key:
		return errors.New("signing_share is the whole private key, and only shares can be imported")
	case public != s.Verifying[s.Holder]:
		return errors.New("signing_share does not fit this holder's verifying share; both must be of FROST(Ed25519, SHA-512)")
	}
	return nil
}

func secretsOf(shares []sharefile.Share) []curve.Scalar {
	secrets := make([]curve.Scalar, len(shares))
	for i := range shares {
		secrets[i] = curve.Scalar(shares[i].Secret.Scalar(ec.Ed25519))
	}
	return secrets
}

// deal fills in the dealing of lot i.
func (f *File) deal(to *dkg.Roster, i int, shares []sharefile.Share, fresh [32]byte) error {
	weighted := f.weigh(shares)
	defer clear(weighted)
	holder := to.Holder(f.request(i).Lot(), f.Self, weighted)
	d, err := holder.Deal(fresh)
	if err == nil {
		f.lots[i].dealing = holder.Publish(d)
	}
	return err
}

func (f *File) weigh(shares []sharefile.Share) []curve.Scalar {
	weighted := secretsOf(shares)
	lambda := f.weight()
	for i := range weighted {
		weighted[i].Multiply(&weighted[i], &lambda)
	}
	return weighted
}

// weight is the Lagrange coefficient of the holder's share. Unlike a party's, its identifier may be any scalar.
func (f *File) weight() curve.Scalar {
	self := scalarOf(f.Holders[f.Self])
	lambda := curve.ScalarOf(1)
	for i, holder := range f.Holders {
		if i == f.Self {
			continue
		}
		other := scalarOf(holder)
		lambda.Multiply(&lambda, &other)
		other.Subtract(&other, &self)
		lambda.Multiply(&lambda, other.Invert(&other))
	}
	return lambda
}

func scalarOf(id sharefile.Identifier) curve.Scalar {
	var wide [64]byte
	copy(wide[:], id[:])
	return curve.WideScalar(&wide)
}
