package export

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/base/textfile"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

// Reasons why nothing is dealt.
var (
	ErrUnsigned = errors.New("the order lacks signatures")
	ErrStranger = errors.New("the order gives that secret no such part")
)

// No running party signs anything that starts as these do.
const (
	consentDomain = "oncesig export these keys v1\x00"
	receiptDomain = "oncesig export receipt v1\x00"
)

// Consent is one operator's signatures on an order. As for a successor, it takes the party's
// secret as well as the admin key, so stolen admin keys alone take no share (rule 21).
type Consent struct {
	Order       ident.Digest
	admin, seal [ed25519.SignatureSize]byte
}

func (c *Consent) statement() []byte { return append([]byte(consentDomain), c.Order[:]...) }

// By reports whether the card's holder gave the consent.
func (c *Consent) By(card *manifest.Card) bool {
	return ed25519.Verify(card.Admin, c.statement(), c.admin[:]) && ed25519.Verify(card.Identity, c.statement(), c.seal[:])
}

var consentFormat = textfile.Format{Name: "export signature", Public: true, Version: 1, MaxBytes: 4 << 10, Comment: "One signer's consent to an export order."}

type consentFile struct {
	textfile.Header
	Order textfile.Hex `toml:"order"`
	Admin textfile.Hex `toml:"admin_signature"`
	Seal  textfile.Hex `toml:"secret_signature"`
}

// Text is the consent's file.
func (c *Consent) Text() []byte {
	return consentFormat.Encode(&consentFile{Order: textfile.ToHex(c.Order[:]), Admin: textfile.ToHex(c.admin[:]), Seal: textfile.ToHex(c.seal[:])})
}

// ParseConsent reads a consent, which counts only once [Consent.By] has passed it.
func ParseConsent(text []byte) (*Consent, error) {
	var file consentFile
	if err := consentFormat.Decode(text, &file); err != nil {
		return nil, err
	}
	c := new(Consent)
	return c, cmp.Or(file.Order.Into(c.Order[:], "order"), file.Admin.Into(c.admin[:], "admin_signature"), file.Seal.Into(c.seal[:], "secret_signature"))
}

// Sign adds the consent of a dealer's operator, or of a receiver.
func (f *Folder) Sign(admin *secret.Admin, self *secret.Party) error {
	p, err := find(f.signers(), self)
	if err != nil {
		return err
	}
	c := &Consent{Order: f.ID}
	copy(c.admin[:], ed25519.Sign(admin.Key(), c.statement()))
	copy(c.seal[:], ed25519.Sign(self.Identity(), c.statement()))
	if !c.By(p.card) {
		return errors.New("the secret does not belong with the admin key")
	}
	return consentFormat.Replace(f.path(p, signature), c.Text())
}

// Signed is nil once every dealer and receiver has signed. One dealing gives its
// dealer's share away for good, so even the first must wait for that.
func (f *Folder) Signed() error {
	var faults []error
	for _, p := range f.signers() {
		if _, err := f.consent(p); err != nil {
			faults = append(faults, err)
		}
	}
	if len(faults) > 0 {
		return fmt.Errorf("%w:\n%w", ErrUnsigned, errors.Join(faults...))
	}
	return nil
}

func (f *Folder) consent(p participant) (*Consent, error) {
	return load(f, p, signature, consentFormat, func(text []byte) (*Consent, error) {
		c, err := ParseConsent(text)
		if err == nil && (c.Order != f.ID || !c.By(p.card)) {
			return nil, p.didNotSign()
		}
		return c, err
	})
}
