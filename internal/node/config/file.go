package config

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"keelway.example/oncesig/internal/base/textfile"
)

// Load fills into from a file. Relative paths in it start at the file's directory.
func Load(path string, into File) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	dir, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return err
	}
	if err := parse(data, dir, into); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Check refuses what Load would.
func Check(f File) error { return f.check() }

// Save writes a file that Load reads.
func Save(path string, from File) error {
	data, err := toml.Marshal(from)
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}

var beforeQuotes = regexp.MustCompile(`(?m)^[^"'\n]*`)

func parse(data []byte, dir string, into File) error {
	if bytes.IndexByte(data, 0) >= 0 {
		return errors.New("it is binary or UTF-16; save it as UTF-8 text")
	}
	// Text copied from a web page has no-break spaces. Those in a value are kept.
	data = beforeQuotes.ReplaceAllFunc(bytes.TrimPrefix(data, []byte("\uFEFF")), func(text []byte) []byte {
		return bytes.ReplaceAll(text, []byte("\u00a0"), []byte(" "))
	})
	if err := checkFields(data, into); err != nil {
		return err
	}
	if err := toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(into); err != nil {
		return errors.New(textfile.Explain(err))
	}
	var written map[string]any
	if err := toml.Unmarshal(data, &written); err != nil {
		return errors.New(textfile.Explain(err))
	}
	if err := checkRepeats(written); err != nil {
		return err
	}
	if err := errors.Join(into.check(), checkUnits(written)); err != nil {
		return err
	}
	for _, p := range into.paths() {
		if *p != "" && !filepath.IsAbs(*p) {
			*p = filepath.Join(dir, *p)
		}
	}
	if c, ok := into.(*Coordinator); ok && c.Jobs != nil {
		c.Jobs.place(dir, c.Secret)
	}
	return nil
}

// checkFields comes before the decoder, whose time grows as the square of the unknown ones.
func checkFields(data []byte, into File) error {
	switch line, key := textfile.Check(data, into); {
	case line == 0:
		return nil
	case key == nil:
		return fmt.Errorf("line %d: too many tables are written inside lists; write each as [[name]]", line)
	case len(key) > 1:
		return fmt.Errorf("line %d: unknown field %q; the node's own settings go above the first table", line, strings.Join(key, "."))
	default:
		return fmt.Errorf("line %d: unknown field %q", line, key[0])
	}
}

// checkRepeats refuses a table that has a field in two spellings. The decoder takes a
// name in any letter case, but sees a repeat only in the same, and so would keep the last.
func checkRepeats(written any) error {
	switch written := written.(type) {
	case []any:
		for _, item := range written {
			if err := checkRepeats(item); err != nil {
				return err
			}
		}
	case map[string]any:
		spellings := map[string]string{}
		for _, name := range slices.Sorted(maps.Keys(written)) {
			field := strings.ToLower(name)
			if other, seen := spellings[field]; seen {
				return fmt.Errorf("%q and %q are one field, in different letter case; keep one spelling", other, name)
			}
			spellings[field] = name
			if err := checkRepeats(written[name]); err != nil {
				return err
			}
		}
	}
	return nil
}
