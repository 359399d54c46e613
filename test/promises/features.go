package main

import (
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"slices"
	"time"

	"filippo.io/edwards25519"
)

// derive follows the specification in docs/use/keys.md#derived-keys, for a path in NFC. It gives nil for a bad key.
func derive(id, path string) ed25519.PublicKey {
	parent, err := hex.DecodeString(id)
	if err != nil || len(parent) != ed25519.PublicKeySize {
		return nil
	}
	if path == "" {
		return parent
	}
	point, err := new(edwards25519.Point).SetBytes(parent)
	if err != nil {
		return nil
	}
	sum := sha512.Sum512(slices.Concat([]byte("oncesig child key v1"), parent, []byte{byte(len(path))}, []byte(path)))
	tweak := must(edwards25519.NewScalar().SetUniformBytes(sum[:]))
	return point.Add(point, new(edwards25519.Point).ScalarBaseMult(tweak)).Bytes()
}

func childrenAsSpecified(h *history, v *verdict) {
	h.eachCall(func(c *call) {
		if c.Kind == childCall && c.Code == served {
			v.require(c.GotKey == hex.EncodeToString(derive(c.Key, c.Path)), "%s is no child %q of %s: %v", c.GotKey, c.Path, c.Key, c)
		} else if c.Kind != lookupCall && c.Path != "" && c.signed() {
			v.require(c.verifies(), "the child %q did not sign: %v", c.Path, c)
		}
	})
}

func headerIsTheID(h *history, v *verdict) {
	for _, c := range h.Calls {
		if c.Form == byHeader && c.GotID != "" {
			v.require(c.GotID == c.ID, "the answer is for %s: %v", c.GotID, c)
		}
	}
}

func labelsNameTheirKeys(h *history, v *verdict) {
	for _, c := range h.Calls {
		if c.Form == byLabel && c.signed() {
			v.require(c.GotKey == h.confirmed[c.Label].id, "%s signed for %s: %v", c.GotKey, c.Label, c)
		}
	}
}

func batchesInOrder(h *history, v *verdict) {
	for _, c := range h.Calls {
		if c.Form == inBatch && c.Code != unanswered {
			whole := c.signed() == (len(c.Signature) > 0) && (c.GotID == c.ID || c.GotID == "" && !c.signed())
			v.require(whole && c.Misshapen == "", "%s; the result is for %q: %v", c.Misshapen, c.GotID, c)
		}
	}
}

func transitAsVault(h *history, v *verdict) {
	h.eachCall(func(c *call) {
		if c.Form.isTransit() && c.Code != unanswered {
			truthful := c.Kind != verifyCall || c.Code != served || c.Valid == c.verifies()
			v.require(truthful && c.Misshapen == "", "%s; valid is %v: %v", c.Misshapen, c.Valid, c)
		}
	})
}

// disabledKeysShown demands the mark on a key that is disabled, and on no key of a run that disables none.
func disabledKeysShown(h *history, v *verdict) {
	some := slices.ContainsFunc(h.Calls, func(c *call) bool { return c.Barred == disabledKey })
	for _, c := range h.Calls {
		if c.Kind == findCall && c.Code == served && (!some || len(c.Labels) > 0) {
			v.require(c.Disabled == (c.Barred == disabledKey), "disabled is %v: %v", c.Disabled, c)
		}
	}
}

// wasSqueezed reports whether the parties were short of room between two calls.
func (h *history) wasSqueezed(first, later *call) bool {
	return slices.ContainsFunc(h.Faults, func(f fault) bool {
		return f.Kind == squeezed && f.Time.overlaps(span{first.Time.From, later.Time.To})
	})
}

// signaturesOutliveMessages demands that "message_dropped" is good advice: in a calm, the request then gets its signature.
func signaturesOutliveMessages(h *history, v *verdict) {
	for _, c := range h.Calls {
		if c.Code != dropped {
			continue
		}
		s := h.signature[c.ID]
		for _, next := range h.byID[c.ID] {
			after := span{c.Time.From, next.Time.To}
			if next.Kind == signCall && next.Time.From >= c.Time.To && after.length() < 5*time.Second && next.Code.final() && h.calm(after) {
				rival := next.Code == conflict && (s == nil || s.subject() != next.subject()) // trueRefusals judges it
				v.require(next.signed() || rival, "%v, after %v", next, c)
			}
		}
	}
}
