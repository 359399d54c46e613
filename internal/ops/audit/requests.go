package audit

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/audit/verdict"
	"keelway.example/oncesig/internal/protocol/wire"
)

// consent is how far a batch's signers went with its requests.
type consent struct {
	example  *claim
	parties  ident.PartySet // whose records were seen
	admitted wire.Bits      // by all of them
	released wire.Bits      // by any
}

// signable is the requests that passed every seat. A seat that merely
// admitted a name proves nothing: a client may send two messages to two lanes.
func (c *consent) signable() wire.Bits {
	if c.parties.Covers(c.example.signers) {
		return union(c.released, c.admitted)
	}
	return c.released
}

// listBatches passes on each version that there is of a claim's requests.
func (v *verifier) listBatches(all *records) {
	byBatch := map[ident.Digest]*consent{}
	for _, c := range all.claims {
		sum := byBatch[c.batch]
		if sum == nil {
			sum = &consent{example: c, admitted: slices.Clone(c.admitted)}
			byBatch[c.batch] = sum
		}
		sum.parties = sum.parties.With(c.from.header.Party)
		for i := range sum.admitted {
			sum.admitted[i] &= c.admitted[i]
		}
		if c.release != nil {
			sum.released = union(sum.released, c.release.Items)
		}
	}
	for _, sum := range byBatch {
		v.batches.Add(append(sum.example.append(nil), sum.signable()...))
	}
}

// listRequests fetches the fingerprints of the requests that passed every seat.
func (v *verifier) listRequests(ctx context.Context) error {
	var in summaries
	defer in.close()
	var use []byte
	return v.drain(ctx, &v.batches, "sorting batches of requests", func(record []byte) error {
		c, err := in.claim(v.origin(record))
		if err != nil {
			return err
		}
		for i := range c.size {
			if wire.Bits(record[originBytes:]).Has(i) {
				use = append(append(use[:0], c.fingerprint(i)...), record[:originBytes]...)
				use = binary.AppendUvarint(use, uint64(i))
				v.requests.Add(use)
			}
		}
		return v.requests.Err()
	})
}

// checkRequests looks for one request ID with two messages or keys.
func (v *verifier) checkRequests(ctx context.Context) error {
	var in summaries
	defer in.close()
	var failure error
	describe := func(use []byte) string {
		c, err := in.claim(v.origin(use[fingerprintBytes:]))
		if err != nil {
			failure = errors.Join(failure, err)
			return ""
		}
		position, _ := binary.Uvarint(use[fingerprintBytes+originBytes:])
		return fmt.Sprintf("signers %s took %s", c.signers, c.describe(v.manifest, int(position)))
	}
	var last []byte
	return v.drain(ctx, &v.requests, "comparing requests", func(use []byte) error {
		if bytes.HasPrefix(last, use[:idBytes]) && !bytes.HasPrefix(last, use[:fingerprintBytes]) {
			cell := v.origin(last[fingerprintBytes:]).from.header.Cell
			v.findings.add(verdict.TwoMessages, member{cell: cell}, func() string { return describe(last) + ", and " + describe(use) })
		}
		last = append(last[:0], use...)
		return failure
	})
}
