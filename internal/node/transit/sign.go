package transit

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"strings"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
)

// MaxBatch is the most items in one batch_input.
const MaxBatch = pb.MaxBatchCalls

const signaturePrefix = "vault:v1:"

// item is one message, alone or in a batch.
type item struct {
	Input     *string `json:"input"`
	Signature string  `json:"signature"`
	Context   option  `json:"context"`
	Reference string  `json:"reference"`
	// SignatureContext would make it Ed25519ctx, and the last two are for keys of other types.
	SignatureContext option  `json:"signature_context"`
	HMAC             option  `json:"hmac"`
	CMAC             option  `json:"cmac"`
	MACLength        ignored `json:"mac_length"`

	unreadable error
}

// plain refuses what would make it anything but plain Ed25519 under the named key.
func (it *item) plain() error {
	return cmp.Or(it.Context.only("context"), it.SignatureContext.only("signature_context"), it.HMAC.only("hmac"), it.CMAC.only("cmac"))
}

func (it *item) message() ([]byte, error) {
	if it.unreadable != nil {
		return nil, it.unreadable
	}
	if it.Input == nil {
		return nil, badRequest("missing input")
	}
	message, err := base64.StdEncoding.DecodeString(*it.Input)
	switch {
	case err != nil:
		return nil, badRequest("unable to decode input: %v", err)
	case len(message) > ident.MaxMessage:
		return nil, badRequest("input: the limit is %d bytes, and this one has %d", ident.MaxMessage, len(message))
	}
	return message, it.plain()
}

// parameters are those of sign and of verify.
type parameters struct {
	item
	Batch      []json.RawMessage `json:"batch_input"`
	Name       option            `json:"name"`
	KeyVersion option            `json:"key_version"`
	Hash       option            `json:"hash_algorithm"`
	Prehashed  option            `json:"prehashed"`
	Marshaling option            `json:"marshaling_algorithm"`
	// Vault reads neither of these other names for the hash from a body, and the last two are for RSA.
	OldHash    ignored `json:"algorithm"`
	PathHash   ignored `json:"urlalgorithm"`
	Padding    ignored `json:"signature_algorithm"`
	SaltLength ignored `json:"salt_length"`
}

// ignoredHashes are those with which Vault signs the input as it is. With sha2-512 it may sign as Ed25519ph.
var ignoredHashes = []option{"sha1", "sha2-224", "sha2-256", "sha2-384", "sha3-224", "sha3-256", "sha3-384", "sha3-512"}

// parse returns the call's items and the encoding of its signatures.
func (p *parameters) parse(name string, hashInPath []string, r *Request) (items []item, encoding *base64.Encoding, err error) {
	err = r.parse(func() (err error) {
		items, encoding, err = p.read(name, hashInPath, r.Body)
		return err
	})
	return items, encoding, err
}

func (p *parameters) read(name string, hashInPath []string, body []byte) ([]item, *base64.Encoding, error) {
	if err := decode(body, p); err != nil {
		return nil, nil, err
	}
	if err := cmp.Or(
		p.KeyVersion.only("key_version", "0", "1"), p.Prehashed.off("prehashed"), p.Name.only("name", option(name)),
		p.Hash.only("hash_algorithm", ignoredHashes...), option(strings.Join(hashInPath, "")).only("hash_algorithm", ignoredHashes...),
		p.Marshaling.only("marshaling_algorithm", "asn1", "jws"), p.plain(),
	); err != nil {
		return nil, nil, err
	}
	encoding := base64.StdEncoding
	if p.Marshaling == "jws" {
		encoding = base64.RawURLEncoding
	}
	switch {
	case p.Batch == nil:
		return []item{p.item}, encoding, nil
	case p.Input != nil && *p.Input != "", p.Signature != "", p.Reference != "":
		return nil, nil, badRequest("input, signature and reference are not supported beside batch_input")
	case len(p.Batch) == 0:
		return nil, nil, badRequest("missing batch input to process")
	case len(p.Batch) > MaxBatch:
		return nil, nil, badRequest("batch_input: the limit is %d items, and this one has %d", MaxBatch, len(p.Batch))
	}
	items := make([]item, len(p.Batch))
	for i, text := range p.Batch {
		items[i].unreadable = decode(text, &items[i])
	}
	return items, encoding, nil
}

// outcome is what each result of a batch has, besides its answer.
type outcome struct {
	Error     string `json:"error,omitempty"`
	Reference string `json:"reference"`
}

func outcomeOf(it *item, err error) outcome {
	if err != nil {
		return outcome{err.Error(), it.Reference}
	}
	return outcome{Reference: it.Reference}
}

type batchData[Result any] struct {
	Results []Result `json:"batch_results"`
}

type signature struct {
	Signature  string `json:"signature,omitempty"`
	KeyVersion int    `json:"key_version"`
}

func sign(ctx context.Context, c Cluster, name string, hashInPath []string, r *Request) (Reply, error) {
	var p parameters
	items, encoding, err := p.parse(name, hashInPath, r)
	if err != nil {
		return Reply{}, err
	}
	key, err := c.Find(ctx, name)
	if err != nil {
		return Reply{}, orMissing(err, badRequest("signing key not found"))
	}
	outcomes, messages := make([]Signed, len(items)), make([][]byte, 0, len(items))
	for i := range items {
		message, err := items[i].message()
		if outcomes[i].Err = cmp.Or(err, option(items[i].Signature).only("signature")); outcomes[i].Err == nil {
			messages = append(messages, message)
		}
	}
	type result struct {
		signature
		outcome
	}
	var signed []Signed
	if len(messages) > 0 {
		if signed, err = c.Sign(ctx, key, messages); err != nil {
			return Reply{}, err
		}
	}
	results := make([]result, len(items))
	for i := range outcomes {
		o := &outcomes[i]
		if o.Err == nil {
			*o, signed = signed[0], signed[1:]
		}
		if results[i].outcome = outcomeOf(&items[i], o.Err); o.Err == nil {
			results[i].signature = signature{signaturePrefix + encoding.EncodeToString(o.Signature), 1}
		}
	}
	switch {
	case p.Batch != nil:
		return succeed("", batchData[result]{results})
	case outcomes[0].Err != nil:
		return Reply{}, outcomes[0].Err
	}
	return succeed(outcomes[0].RequestID, results[0].signature)
}

type verdict struct {
	Valid bool `json:"valid"`
}

func verify(ctx context.Context, c Cluster, name string, hashInPath []string, r *Request) (Reply, error) {
	var p parameters
	items, encoding, err := p.parse(name, hashInPath, r)
	if err != nil {
		return Reply{}, err
	}
	key, err := c.Find(ctx, name)
	if err != nil {
		return Reply{}, orMissing(err, badRequest("signature verification key not found"))
	}
	type result struct {
		verdict
		outcome
	}
	results := make([]result, len(items))
	if busy := r.Turn.run(len(items) > 1, func() error {
		for i := range items {
			results[i].Valid, err = items[i].verify(key, encoding)
			results[i].outcome = outcomeOf(&items[i], err)
		}
		return nil
	}); busy != nil {
		return Reply{}, busy
	}
	switch {
	case p.Batch != nil:
		return succeed("", batchData[result]{results})
	case err != nil:
		return Reply{}, err
	}
	return succeed("", results[0].verdict)
}

func (it *item) verify(key ident.Key, encoding *base64.Encoding) (bool, error) {
	message, err := it.message()
	if err != nil {
		return false, err
	}
	text, prefixed := strings.CutPrefix(it.Signature, signaturePrefix)
	raw, err := encoding.DecodeString(text)
	switch {
	case !prefixed:
		return false, badRequest("invalid signature: no prefix %s", signaturePrefix)
	case err != nil:
		return false, badRequest("invalid base64 signature value")
	}
	return ed25519.Verify(key[:], message, raw), nil
}
