package wire

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"os"
	"reflect"
	"testing"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
)

var update = flag.Bool("update", false, "rewrite testdata/messages.txt")

// fill gives every field a value that is not zero, and differs from its neighbours'.
func fill(v reflect.Value, next *uint64) {
	switch *next++; v.Kind() {
	case reflect.Struct:
		for _, field := range v.Fields() {
			if field.CanSet() {
				fill(field, next)
			}
		}
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), next)
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fill(v.Index(0), next)
	case reflect.Array:
		if v.Index(0).CanUint() {
			v.Index(0).SetUint(1 + *next%255)
		} else {
			fill(v.Index(0), next)
		}
	case reflect.String:
		v.SetString(fmt.Sprint("s", *next))
	case reflect.Bool:
		v.SetBool(true)
	case reflect.Int, reflect.Int64:
		v.SetInt(int64(*next))
	case reflect.Uint8:
		v.SetUint(uint64(Promised)) // also a valid party, kind and purpose
	default:
		v.SetUint(*next)
	}
}

func samples() (all []Message) {
	for _, k := range kinds {
		if k.fresh != nil {
			m := k.fresh()
			fill(reflect.ValueOf(m).Elem(), new(uint64))
			all = append(all, m)
		}
	}
	return all
}

func TestEveryFieldOfEveryMessageTravels(t *testing.T) {
	for _, m := range samples() {
		if got, err := Decode(Append(nil, m)); err != nil || !reflect.DeepEqual(got, m) {
			t.Errorf("sent %+v, got %+v, %v", m, got, err)
		}
	}
}

// A change here cuts a new build off from running ones, unless Version changes too.
func TestEncodingsMatchTheSnapshot(t *testing.T) {
	got := fmt.Appendf(nil, "version %d\n", Version)
	for _, m := range samples() {
		got = fmt.Appendf(got, "%T %x\n", m, Append(nil, m))
	}
	if *update {
		if err := os.WriteFile("testdata/messages.txt", got, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	want, err := os.ReadFile("testdata/messages.txt")
	if err != nil {
		t.Fatal(err)
	}
	for line := range bytes.Lines(got) {
		if !bytes.Contains(want, line) {
			t.Errorf("changed (run with -update if that is meant): %s", line)
		}
	}
	if len(got) != len(want) {
		t.Errorf("the snapshot has %d bytes, and the encodings %d", len(want), len(got))
	}
}

func TestCutOrPaddedMessagesAreRefused(t *testing.T) {
	for _, m := range samples() {
		encoded := Append(nil, m)
		inputs := [][]byte{append(bytes.Clone(encoded), 0)}
		for n := range encoded {
			inputs = append(inputs, encoded[:n])
		}
		for _, input := range inputs {
			if _, err := Decode(input); !errors.Is(err, codec.ErrMalformed) {
				t.Errorf("%T with %d of %d bytes: %v", m, len(input), len(encoded), err)
			}
		}
	}
}

func TestAFrozenSpendKeepsItsBodyAndTakesEachRecipientsTags(t *testing.T) {
	plain, frozen := mixedSpend(6, 1), mixedSpend(6, 1)
	frozen.Freeze(new([]byte))
	for _, m := range []*Spend{plain, frozen} {
		m.Tags, m.Approvals = []ident.Tag{{1}}, []ident.Tag{{2}}
	}
	if !bytes.Equal(Append(nil, plain), Append(nil, frozen)) {
		t.Error("the encodings differ")
	}
}

func TestLimits(t *testing.T) {
	item := func(name, message int) Message {
		return &Spend{Items: []Item{{Subject: Subject{Name: string(make([]byte, name))}, Message: make([]byte, message)}}}
	}
	for name, pair := range map[string][2]Message{
		"name":      {item(ident.MaxName, 0), item(ident.MaxName+1, 0)},
		"message":   {item(1, ident.MaxMessage), item(1, ident.MaxMessage+1)},
		"batch":     {&Spend{Items: make([]Item, MaxBatch)}, &Spend{Items: make([]Item, MaxBatch+1)}},
		"questions": {&Inquiry{Questions: make([]Question, MaxQuestions)}, &Inquiry{Questions: make([]Question, MaxQuestions+1)}},
		"purpose":   {&Inquiry{Questions: []Question{{Purpose: Cancel}}}, &Inquiry{Questions: []Question{{Purpose: Cancel + 1}}}},
		"party": {
			&Join{Panel: ident.Panel{Seats: []ident.Seat{{Party: ident.MaxParties}}}},
			&Join{Panel: ident.Panel{Seats: []ident.Seat{{Party: ident.MaxParties + 1}}}},
		},
	} {
		_, atLimit := Decode(Append(nil, pair[0]))
		if _, past := Decode(Append(nil, pair[1])); atLimit != nil || past == nil {
			t.Errorf("%s: at the limit %v, past it %v", name, atLimit, past)
		}
	}
}

func TestTheLargestFindingsFitInAMessage(t *testing.T) {
	m := &Findings{Findings: make([]Finding, MaxQuestions)}
	for i := range m.Findings {
		m.Findings[i] = Finding{Verdict: Settled, Result: &Result{HasMessage: true, Message: make([]byte, ident.MaxMessage)}}
	}
	if n := len(Append(nil, m)); n > MaxMessage {
		t.Errorf("they take %d bytes", n)
	}
}

func TestBits(t *testing.T) {
	bits := NewBits(9)
	bits.Set(0)
	bits.Set(8)
	for i := range 40 {
		if bits.Has(i) != (i == 0 || i == 8) {
			t.Errorf("Has(%d) = %v", i, bits.Has(i))
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte{0})
	f.Add(Append(nil, mixedSpend(6, 1)))
	for _, m := range samples() {
		f.Add(Append(nil, m))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		first, err := Decode(input)
		if err != nil {
			return
		}
		if second, err := Decode(Append(nil, first)); err != nil || !reflect.DeepEqual(first, second) {
			t.Errorf("%+v came back as %+v: %v", first, second, err)
		}
	})
}
