package sim

import (
	"flag"
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/wire"
)

var garbleSeeds = flag.Uint64("garble-seeds", 12, "how many runs TestGarbledMessagesHarmNobodyElse makes")

// garble changes one field of a value, at any depth, to an edge case.
func (w *world) garble(v reflect.Value) {
	switch v.Kind() {
	case reflect.Pointer:
		if !v.IsNil() {
			w.garble(v.Elem())
		}
	case reflect.Struct:
		if field := v.Field(w.rand.IntN(v.NumField())); field.CanSet() {
			w.garble(field)
		}
	case reflect.Array:
		if w.garble(v.Index(w.rand.IntN(v.Len()))); w.chance(0.3) {
			v.SetZero()
		}
	case reflect.Slice:
		switch {
		case v.Len() == 0:
			v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		case w.chance(0.6):
			w.garble(v.Index(w.rand.IntN(v.Len())))
		case w.chance(0.5):
			v.Set(v.Slice(0, w.rand.IntN(v.Len())))
		default:
			v.Set(reflect.AppendSlice(v.Slice3(0, v.Len(), v.Len()), v.Slice(w.rand.IntN(v.Len()), v.Len())))
		}
	case reflect.String:
		v.SetString(pick(w, "", "\xff", v.String()+"x"))
	case reflect.Bool:
		v.SetBool(!v.Bool())
	case reflect.Int, reflect.Int64:
		v.SetInt(pick(w, 0, 1, v.Int()+1, v.Int()/2, 1024, math.MaxInt64, math.MaxInt64/2))
	default:
		v.SetUint(pick(w, 0, w.rand.Uint64N(12), v.Uint()+1, v.Uint()-1, 1024, math.MaxUint64, math.MaxInt64))
	}
}

// garbleFrom spoils some of what the matching processes send, and counts those
// messages that still decode. Half the time the true one follows.
func (w *world) garbleFrom(rate float64, match func(*process) bool) (garbled *int) {
	garbled = new(int)
	w.filter = func(pc parcel) bool {
		if !match(pc.from()) || !w.chance(rate) {
			return true
		}
		m, _ := wire.Decode(slices.Clone(pc.encoded)) // it was just encoded
		w.garble(reflect.ValueOf(m))
		encoded := wire.Append(nil, m)
		if _, err := wire.Decode(slices.Clone(encoded)); err == nil {
			*garbled++
			w.after(w.latency/4, parcel{pc.to, pc.kind, encoded}.deliver)
		}
		return w.chance(0.5)
	}
	return garbled
}

// The liars of package hostile tell lies that somebody thought of. Here party 1
// and coordinator 1 send anything that decodes, in every kind of message.
func TestGarbledMessagesHarmNobodyElse(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs in one goroutine, and takes long under the race detector")
	}
	for seed := range *garbleSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			binding := []frost.Binding{frost.RFC9591, frost.FROST3}[seed%2]
			if r := play(seed, shape{3, 5, binding}, Options{}, (*world).garbledRun); r.Err != nil {
				t.Error(r.Err)
			}
		})
	}
}

func (w *world) garbledRun() {
	bad := func(p *process) bool { return p.peer.Party == 1 || p.peer.Coordinator == 1 }
	w.attackers.liars, w.attackers.cheat = set(1), 1
	w.boot(maxCoordinators)
	garbled := w.garbleFrom(pick(w, 0.02, 0.1, 0.4), bad)
	s := &storm{world: w, stretch: 1}
	s.traffic(50 * ms)
	for range 6 {
		w.run(w.upTo(time.Second))
		pick(w, s.makeKey, s.makeKey, s.crash, s.wipe, s.resetLinks, s.eatMessages)(pick(w, w.processes...))
	}
	s.over = true
	filter := w.filter
	w.heal(w.cluster.Everyone())
	w.filter = filter
	w.demandProgress(amongLiars)
	w.require(*garbled > 0, "nothing was garbled")
}
