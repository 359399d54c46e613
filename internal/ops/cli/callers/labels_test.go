package callers

import (
	"strings"
	"testing"
)

func TestALabelsFileHoldsNothingThatDoesNotShow(t *testing.T) {
	for _, mark := range "\u00a0\u00ad\u180e\u2003\u2007\u200b\u200e\u202e\u202f\u2060\u3000\u3164\ufeff" {
		if _, err := readLabels(strings.NewReader("first\nacme" + string(mark) + "1")); err == nil || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("with %U: %v", mark, err)
		}
	}
	if labels, err := readLabels(strings.NewReader("acme 1\n\u0645\u06cc\u200c\u0631\u0648\n\U0001f469\u200d\U0001f4bb\n")); len(labels) != 3 {
		t.Errorf("a space or a joiner is refused: %v", err)
	}
}
