package requests

import (
	"crypto/sha256"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Results on disk are found by their fingerprints, so those may never change.
func TestPrintsMadeTogetherAreThePlainHashes(t *testing.T) {
	s := sit(t)
	s.key = seal.Key{7}
	subjects, hashes := make([]wire.Subject, ident.MaxName), make([]ident.Digest, ident.MaxName)
	for i := range subjects {
		subjects[i], hashes[i] = wire.Subject{Stamp: ident.PanelID{byte(i / 5)}, Name: strings.Repeat("n", i+1)}, ident.Digest{byte(i)}
	}
	for i, p := range s.Prints(doorman{}, len(subjects), func(i int) (*wire.Subject, *ident.Digest) { return &subjects[i], &hashes[i] }) {
		name := sha256.Sum256(append(s.key[:], subjects[i].Name...))
		if p.Name() != results.Name(name[:]) || p.Digest != sha256.Sum256(hashes[i][:]) {
			t.Fatalf("request %d has the print %x", i, p)
		}
	}
}
