package export

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/base/textfile"
)

// Reasons why the keys must go on signing here.
var (
	ErrUnreceived = errors.New("some receivers have not signed for their shares")
	ErrSplit      = errors.New("the receivers were given different dealings, so their shares do not sign together")
)

var receiptFormat = textfile.Format{Name: "export receipt", Public: true, Version: 1, MaxBytes: 4 << 10, Comment: "One receiver's word that it has checked and stored its shares."}

type receiptFile struct {
	textfile.Header
	Sharing   textfile.Hex `toml:"sharing"` // the hash of all the dealings
	Signature textfile.Hex `toml:"signature"`
}

func (o *Order) receiptStatement(sharing ident.Digest) []byte {
	return slices.Concat([]byte(receiptDomain), o.ID[:], sharing[:])
}

func (f *Folder) addReceipt(p participant, identity ed25519.PrivateKey, sharing ident.Digest) error {
	file := receiptFile{Sharing: textfile.ToHex(sharing[:]), Signature: textfile.ToHex(ed25519.Sign(identity, f.receiptStatement(sharing)))}
	return receiptFormat.Replace(f.path(p, receipt), receiptFormat.Encode(&file))
}

func (f *Folder) receipt(p participant) (ident.Digest, error) {
	return load(f, p, receipt, receiptFormat, func(text []byte) (sharing ident.Digest, _ error) {
		var file receiptFile
		if err := receiptFormat.Decode(text, &file); err != nil {
			return sharing, err
		}
		signed := make([]byte, ed25519.SignatureSize)
		err := cmp.Or(file.Sharing.Into(sharing[:], "sharing"), file.Signature.Into(signed, "signature"))
		if err == nil && !ed25519.Verify(p.card.Identity, f.receiptStatement(sharing), signed) {
			err = p.didNotSign()
		}
		return sharing, err
	})
}

// Received is nil once every receiver has signed that it stored its shares of one and the same sharing.
// Good shares alone are not enough: a dealer that dealt twice can leave each receiver on another polynomial.
func (f *Folder) Received() error {
	var faults []error
	var sharings []ident.Digest
	for _, p := range f.receivers() {
		sharing, err := f.receipt(p)
		faults = append(faults, err)
		sharings = append(sharings, sharing)
	}
	if err := errors.Join(faults...); err != nil {
		return fmt.Errorf("%w:\n%w", ErrUnreceived, err)
	}
	if other := slices.IndexFunc(sharings, func(s ident.Digest) bool { return s != sharings[0] }); other >= 0 {
		return fmt.Errorf("%w: receivers 1 and %d differ; give all the same files, and have each receive again into a new file", ErrSplit, other+1)
	}
	return nil
}
