package frost

import (
	"bytes"
	"crypto/ed25519"
	"reflect"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/crypto/curve"
)

// A client chooses the key and the path, and its request shares a batch with those of others.
func TestABadOrderSpoilsNoOtherFingerprint(t *testing.T) {
	commitments := make([]Commitment, 2)
	FROST3.NewNonces(&Seed{}, nil).Commit(commitments)
	var key [1]curve.Encoded
	if err := curve.Encode(key[:], []curve.Eighth{commitments[0].D}); err != nil {
		t.Fatal(err)
	}
	for _, b := range []Binding{FROST3, RFC9591} {
		good := Order{Key: key[0], Path: "child", Commitments: commitments[:b.Width(2)]}
		want := b.Forecast([]uint8{1, 2}, []Order{good}).Fingerprints()[0]
		for name, bad := range map[string]Order{
			"the identity":        {Key: curve.Encoded{1}},
			"a child of no point": {Key: curve.Encoded{2}, Path: "child"},
			"a long path":         {Key: key[0], Path: strings.Repeat("p", MaxPath+1)},
		} {
			bad.Commitments = good.Commitments
			if got := b.Forecast([]uint8{1, 2}, []Order{bad, good}).Fingerprints(); got[0] != (Fingerprint{}) || got[1] != want || want == (Fingerprint{}) {
				t.Errorf("%v: with %s the fingerprints are %x, and alone %x", b, name, got, want)
			}
		}
	}
}

func (x *batch) orders() []Order {
	orders := make([]Order, len(x.reqs))
	for i, req := range x.reqs {
		orders[i] = Order{Key: x.keys[i].id, Message: req.Message, MessageHash: req.MessageHash, Commitments: req.Commitments}
	}
	return orders
}

// underChild has a child sign request i.
func (x *batch) underChild(orders []Order, i int, path string) {
	child := must(x.binding.ChildOf(x.keys[i].id, path))
	orders[i].Path = path
	x.reqs[i].Key = child.Key
	x.reqs[i].Tweak = child.Tweak
}

func (x *batch) replies() []Reply {
	round := must(x.binding.Prepare(x.signers, x.reqs))
	replies := make([]Reply, len(x.reqs))
	for i := range replies {
		replies[i] = Reply{Order: i, KeyPoint: x.keys[i].points[0], Shares: x.shares(round, i)}
	}
	return replies
}

func TestAForecastVerifiesExactlyTheSoundReplies(t *testing.T) {
	const n = 12
	lies := map[string]func(*Order, *Reply){
		"a wrong share":     func(_ *Order, r *Reply) { r.Shares[1][0] ^= 1 },
		"a share too large": func(_ *Order, r *Reply) { r.Shares[1] = Share(bytes.Repeat([]byte{0xff}, 32)) },
		"no shares":         func(_ *Order, r *Reply) { r.Shares = nil },
		"no point":          func(_ *Order, r *Reply) { r.KeyPoint[0] ^= 1 },
		"another message":   func(o *Order, _ *Reply) { o.Message = []byte("other") },
		"an order that nobody signs": func(o *Order, r *Reply) {
			*o = Order{Key: curve.Encoded{1}}
			r.KeyPoint = curve.Eighth{32: 1}
		},
	}
	eachBinding(t, func(t *testing.T, b Binding) {
		x := newBatch(b, lane, n)
		for name, lie := range lies {
			for _, spoiled := range []int{3, 4} {
				orders := x.orders()
				for i := 0; i < n; i += 3 {
					x.underChild(orders, i, "7/tr")
				}
				replies := x.replies()
				lie(&orders[spoiled], &replies[spoiled])
				replies = replies[1:] // a member withheld its share of the first
				for j, v := range b.Forecast(lane, orders).Finish(replies, [32]byte{}) {
					req := x.reqs[replies[j].Order]
					sound := v.Valid && v.Key == req.Key && encodeOn(b.Curve(), v.R) == curve.Encoded(v.Signature[:]) &&
						b.accepted(req.Key, req.Message, v.Signature)
					if bad := replies[j].Order == spoiled; sound == bad || bad && v != (Verified{}) {
						t.Errorf("with %s in order %d, order %d gave %+v", name, spoiled, replies[j].Order, v)
					}
				}
			}
		}
	})
}

// Signers who hold one key could otherwise pass its shares off as another's.
func TestNoOtherKeysPointIsTaken(t *testing.T) {
	x := newBatch(FROST3, lane, 2)
	orders := x.orders()
	x.keys[0] = x.keys[1]
	if got := FROST3.Forecast(lane, orders).Finish(x.replies(), [32]byte{}); got[0].Valid || !got[1].Valid {
		t.Errorf("a forecast gave %+v", got)
	}
	if _, valid := FROST3.Finish(x.candidates(), [32]byte{}); valid[0] || !valid[1] {
		t.Errorf("Finish gave %v", valid)
	}
}

// A forecast waits in memory for as long as the signers take.
func TestNoDamageToAForecastGivesAnInvalidSignature(t *testing.T) {
	x := newBatch(FROST3, lane, 2)
	orders := x.orders()
	x.underChild(orders, 1, "child")
	replies := x.replies()
	f := FROST3.Forecast(lane, orders)
	damaged := 0
	for _, b := range firstBytes(reflect.ValueOf(f)) {
		damaged++
		*b ^= 1
		verified := f.Finish(replies, [32]byte{})
		*b ^= 1
		for i, v := range verified {
			if req := x.reqs[i]; v.Valid && (v.Key != req.Key || !ed25519.Verify(req.Key[:], req.Message, v.Signature[:])) {
				t.Errorf("with field %d damaged, order %d gave %x under %x", damaged, i, v.Signature, v.Key)
			}
		}
	}
	if damaged < 2*len(orders) {
		t.Errorf("only %d fields were damaged", damaged)
	}
}

// firstBytes lists the first byte of every array of bytes that a value leads to.
func firstBytes(v reflect.Value) (all []*byte) {
	var walk func(reflect.Value)
	walk = func(v reflect.Value) {
		switch kind := v.Kind(); {
		case kind == reflect.Pointer:
			walk(v.Elem())
		case kind == reflect.Struct:
			for i := range v.NumField() {
				walk(v.Field(i))
			}
		case kind != reflect.Slice && kind != reflect.Array || v.Len() == 0:
		case v.Type().Elem().Kind() == reflect.Uint8:
			all = append(all, (*byte)(v.Index(0).Addr().UnsafePointer()))
		default:
			for i := range v.Len() {
				walk(v.Index(i))
			}
		}
	}
	walk(v)
	return all
}
