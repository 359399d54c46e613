package importing

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/protocol/service"
)

// Assemble joins the holders' files into a request for each lot, once it has checked all that takes
// no party's secret. The parties check it again: this is so that a fault is named before any key goes in.
// The holders must have been unable to predict seed.
func Assemble(files []*File, seed [32]byte) ([]service.CreateKeys, error) {
	if len(files) == 0 {
		return nil, errors.New("there is no dealing")
	}
	if err := checkAgreement(files); err != nil {
		return nil, err
	}
	files, err := inOrder(files)
	if err != nil {
		return nil, err
	}
	first := files[0]
	if err := first.checkList(); err != nil {
		return nil, err
	}
	digests := first.digests()
	requests := make([]service.CreateKeys, len(digests))
	err = eachLot(len(requests), func(i int) error {
		r := first.request(i)
		r.Import.Lots = digests
		for _, f := range files {
			r.Import.Dealings = append(r.Import.Dealings, f.lots[i].dealing)
		}
		requests[i] = r
		constants, err := first.roster().VetLot(r.Lot(), r.Import.Dealings, seed)
		if errors.Is(err, dkg.ErrKey) {
			return fmt.Errorf("%w: %w", err, blame(files, i, constants))
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return requests, nil
}

// checkAgreement says who dealt what, if the files are not all of one import.
func checkAgreement(files []*File) error {
	for _, aspect := range []func(*File) string{
		func(f *File) string { return fmt.Sprintf("for cluster %x", f.Cluster.ID[:]) },
		func(f *File) string {
			return fmt.Sprintf("for %d-of-%d parties", f.Cluster.Threshold, f.Cluster.Parties)
		},
		func(f *File) string { return fmt.Sprintf("for group %q", f.Group) },
		func(f *File) string { return fmt.Sprintf("with dealers %v", f.Holders) },
		func(f *File) string { return fmt.Sprintf("%d keys", f.Keys()) },
		func(f *File) string { return fmt.Sprintf("the keys and labels of import %x", f.ID()) },
	} {
		var kinds []string
		dealers := map[string][]string{}
		for _, f := range files {
			kind := aspect(f)
			if dealers[kind] == nil {
				kinds = append(kinds, kind)
			}
			dealers[kind] = append(dealers[kind], f.String())
		}
		if len(kinds) == 1 {
			continue
		}
		message := "the dealings are not of one import:"
		for _, kind := range kinds {
			message += fmt.Sprintf("\n  %s dealt %s", strings.Join(dealers[kind], ", "), kind)
		}
		return errors.New(message)
	}
	return nil
}

// inOrder returns one file for each dealer.
func inOrder(files []*File) ([]*File, error) {
	ordered := make([]*File, len(files[0].Holders))
	var errs []error
	for _, f := range files {
		if other := ordered[f.Self]; other != nil {
			errs = append(errs, fmt.Errorf("the dealing of holder %v is given twice, as %s and %s", f.Holders[f.Self], other.Name, f.Name))
		}
		ordered[f.Self] = f
	}
	for i, f := range ordered {
		if f == nil {
			errs = append(errs, fmt.Errorf("the dealing of holder %v is missing", files[0].Holders[i]))
		}
	}
	return ordered, errors.Join(errs...)
}

// blame explains a lot whose dealings do not add up. It names the holders whose shares most others contradict.
func blame(files []*File, lot int, constants [][]curve.Eighth) error {
	objections := make([]int, len(files))
	for i, f := range files {
		dealt, err := f.unweigh(constants[i])
		if err != nil {
			return err
		}
		for _, witness := range files {
			if witness.lots[lot].views[i] != view(dealt) {
				objections[i]++
			}
		}
	}
	most := slices.Max(objections)
	if most == 0 {
		return errors.New("every holder dealt the share that the others expect, so verifying_key or min_signers is wrong in all their files")
	}
	var named []string
	for i, f := range files {
		if objections[i] == most {
			named = append(named, f.String())
		}
	}
	return fmt.Errorf("%s dealt a wrong share, by the verifying shares of %d of the %d dealers", strings.Join(named, " or "), most, len(files))
}

// unweigh returns the verifying shares that the holder's constant terms stand for.
func (f *File) unweigh(constants []curve.Eighth) ([]curve.Encoded, error) {
	// VarTimeCombine adds each point once more.
	one := curve.ScalarOf(1)
	factor := f.weight()
	factor.Subtract(factor.Invert(&factor), &one)
	factors := slices.Repeat([]curve.Scalar{factor}, len(constants))
	encoded := make([]curve.Encoded, len(constants))
	err := curve.VarTimeCombine(make([]curve.Eighth, len(constants)), encoded, [][]curve.Eighth{constants, constants}, [][]curve.Scalar{factors})
	return encoded, err
}
