package apiserver

import (
	"bytes"
	"testing"
)

func FuzzTextThatIsNotMendedNeedsNoMending(f *testing.F) {
	for _, seed := range []string{
		"{\n  \"message\": \"aGk=\"\n}", "{\n  \"message\": \"aG\nk=\"\n}", "{\"label\":\"\\\"\",\"message\":\"aG\nk=\"}",
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		lineFeed := []byte("\n")
		mended := escapeLineBreaks(text)
		if !mayQuoteLineBreak(text) && bytes.Count(mended, lineFeed) != bytes.Count(text, lineFeed) {
			t.Errorf("%q would be mended to %q", text, mended)
		}
	})
}
