package handlers

import (
	"strings"
	"testing"
)

func TestOnlyAValidTraceparentIsLogged(t *testing.T) {
	const trace, span = "0123456789abcdef0123456789abcdef", "0123456789abcdef"
	const ids = "-" + trace + "-" + span
	for header, want := range map[string]string{
		"00" + ids + "-01":       "00" + ids + "-01",
		"cc" + ids + "-09-later": "cc" + ids + "-09",
		"cc" + ids + "-09later":  "",
		"00" + ids + "-01-more":  "",
		"00" + ids + "-01\n":     "",
		"ff" + ids + "-01":       "",
		"00" + ids:               "",

		strings.ToUpper("00" + ids + "-01"):                   "",
		"00-" + strings.Repeat("0", 32) + "-" + span + "-01":  "",
		"00-" + trace + "-" + strings.Repeat("0", 16) + "-01": "",
	} {
		if got := traceparent([]string{header}); got != want || traceparent([]string{header, header}) != "" {
			t.Errorf("%q gave %q", header, got)
		}
	}
}
