package textfile

import (
	"bytes"
	"reflect"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"
)

// The decoder's time grows as the square of the unknown keys in a text, and of the tables and lists
// inside its lists. A text may come from anyone, so it is first outlined, in one pass (rule 33).

// maxNested bounds those tables and lists. Encode writes none.
const maxNested = 256

// fields are the keys that a table may have, each with those of the tables under it.
type fields map[string]fields

func fieldsOf(t reflect.Type) fields {
	for t.Kind() == reflect.Pointer || t.Kind() == reflect.Slice {
		t = t.Elem()
	}
	all := fields{}
	if t.Kind() != reflect.Struct {
		return all
	}
	for _, field := range reflect.VisibleFields(t) {
		if name, _, _ := strings.Cut(field.Tag.Get("toml"), ","); name != "" {
			all[name] = fieldsOf(field.Type)
		}
	}
	return all
}

// outline is what can be told of a text without decoding it.
type outline struct {
	// sound is how many bytes come before the first line that is refused, or else all.
	sound int
	// unknown means that the line has a key which the body lacks, and crowded that it passes maxNested.
	unknown, crowded bool
	nested           int
	// key is the unknown one, after the name of its table. With fold, letter case does not matter.
	key  []string
	fold bool
}

// Check refuses what would be slow to decode into body, for a text that has no Format and whose
// keys may be in any letter case. It returns the first line at fault, or zero, and its key if that is unknown.
func Check(text []byte, body any) (line int, unknown []string) {
	if o := outlineOf(text, body, true); o.unknown || o.crowded {
		return bytes.Count(text[:o.sound], []byte("\n")) + 1, o.key
	}
	return 0, nil
}

// outlineOf stops at a fault of syntax, which it leaves to the decoder.
func outlineOf(text []byte, body any, fold bool) outline {
	o, root := outline{sound: len(text), fold: fold}, fieldsOf(reflect.TypeOf(body))
	var p unstable.Parser
	p.Reset(text)
	var heading []string
	for table := root; p.NextExpression(); {
		line := p.Expression()
		if line.Kind == unstable.KeyValue {
			if o.value(o.follow(table, line), line.Value(), false); o.unknown {
				o.key = append(heading, o.key...)
			}
		} else {
			table, heading = o.follow(root, line), keyOf(line)
		}
		if o.unknown || o.crowded {
			key := line.Key()
			key.Next()
			o.sound = bytes.LastIndexByte(text[:key.Node().Raw.Offset], '\n') + 1
			break
		}
	}
	return o
}

// follow returns the fields under a node's key, which may have dots.
func (o *outline) follow(table fields, keyed *unstable.Node) fields {
	for key := keyed.Key(); key.Next() && !o.unknown; {
		name := string(key.Node().Data)
		if o.fold {
			name = strings.ToLower(name)
		}
		if table = table[name]; table == nil {
			o.unknown, o.key = true, keyOf(keyed)
		}
	}
	return table
}

func keyOf(keyed *unstable.Node) (parts []string) {
	for key := keyed.Key(); key.Next(); {
		parts = append(parts, string(key.Node().Data))
	}
	return parts
}

func (o *outline) value(under fields, value *unstable.Node, listed bool) {
	if value.Kind != unstable.Array && value.Kind != unstable.InlineTable {
		return
	}
	if listed {
		o.nested++
		o.crowded = o.nested > maxNested
	}
	for items := value.Children(); items.Next() && !o.unknown && !o.crowded; {
		if item := items.Node(); item.Kind == unstable.KeyValue {
			o.value(o.follow(under, item), item.Value(), false)
		} else {
			o.value(under, item, true)
		}
	}
}

// Weight is the most memory that decoding a text may take, in bytes.
func Weight(text string) int {
	const perByte, perItem = 8, 1 << 10
	weight := perByte * len(text)
	for _, mark := range []string{",", ".", "=", "[", "{"} { // every key and value comes with one
		weight += perItem * strings.Count(text, mark)
	}
	return weight
}
