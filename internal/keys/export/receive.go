package export

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"os"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/base/textfile"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/keys/sharefile"
	"keelway.example/oncesig/internal/trust/secret"
)

// Receive checks every dealing, syncs the receiver's shares to a new file, and only then adds its receipt.
// It is safe to repeat.
func (f *Folder) Receive(self *secret.Party, path string) error {
	receiver, err := find(f.receivers(), self)
	if err != nil {
		return err
	}
	shares, sharing, err := f.open(self)
	defer clear(shares)
	if err != nil {
		return err
	}
	err = sharefile.Create(path, shares)
	if errors.Is(err, fs.ErrExist) && holds(path, shares) {
		err = textfile.Finish(path)
	}
	if err != nil {
		return err
	}
	return f.addReceipt(receiver, self.Identity(), sharing)
}

// open also returns a hash that covers every dealing.
func (f *Folder) open(self *secret.Party) (shares []sharefile.Share, sharing ident.Digest, _ error) {
	batches := f.batches()
	byBatch, err := f.dealings(len(batches))
	if err != nil {
		return nil, sharing, err
	}
	var weights seal.Key
	rand.Read(weights[:])
	member := batches[0].To.Member(self.Number, self.Identity(), self.Encryption(), weights)
	shares = make([]sharefile.Share, 0, len(f.Keys))
	for i, x := range batches {
		t, keys, err := member.Receive(x, byBatch[i])
		if err != nil {
			return shares, sharing, err
		}
		verifying, err := verifyingShares(t)
		if err != nil {
			return shares, sharing, err
		}
		for j := range keys {
			named := f.Keys[len(shares)]
			shares = append(shares, sharefile.Share{
				Group: named.Group, Label: named.Label, Key: keys[j].ID, Threshold: f.Threshold,
				Holder: sharefile.Number(uint32(self.Number)), Secret: keys[j].Secret, Verifying: verifying[j],
			})
		}
		clear(keys)
		sharing = sha256.Sum256(append(sharing[:], t.ID[:]...))
	}
	return shares, sharing, nil
}

// dealings returns every dealer's part of each batch.
func (f *Folder) dealings(batches int) ([][]dkg.Exported, error) {
	byBatch := make([][]dkg.Exported, batches)
	var faults []error
	for _, p := range f.dealers() {
		all, err := load(f, p, dealing, dealingFormat, func(file []byte) (parts, error) { return parseDealing(file, batches) })
		faults = append(faults, err)
		for i := range all {
			byBatch[i] = append(byBatch[i], all[i])
		}
	}
	return byBatch, errors.Join(faults...)
}

func verifyingShares(t *dkg.Transcript) ([]map[sharefile.Identifier]curve.Encoded, error) {
	byKey := make([]map[sharefile.Identifier]curve.Encoded, len(t.Labels))
	for i := range byKey {
		byKey[i] = map[sharefile.Identifier]curve.Encoded{}
	}
	points := make([]curve.Eighth, len(byKey))
	encoded := make([]curve.Encoded, len(byKey))
	for holder := 1; holder <= len(t.Shares); holder++ {
		if err := curve.Evaluate(points, t.Commitments, uint8(holder)); err != nil {
			return nil, err
		}
		if err := curve.Encode(encoded, points); err != nil {
			return nil, err
		}
		name := sharefile.Number(uint32(holder))
		for i := range byKey {
			byKey[i][name] = encoded[i]
		}
	}
	return byKey, nil
}

// holds reports whether a file has just these shares.
func holds(path string, shares []sharefile.Share) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	has := sha256.New()
	wanted := sha256.New()
	_, err = io.Copy(has, file)
	return err == nil && sharefile.Write(wanted, shares...) == nil && bytes.Equal(has.Sum(nil), wanted.Sum(nil))
}
