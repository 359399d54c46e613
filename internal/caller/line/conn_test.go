package line

import "testing"

func TestAURLWithNoPortGetsItsNumber(t *testing.T) {
	for url, want := range map[string]string{"https://signer.test": "signer.test:443", "http://[::1]/": "[::1]:80", "https://a:7000": "a:7000"} {
		if got, _, err := ParseURL(url); got != want {
			t.Errorf("%s: got %s, %v", url, got, err)
		}
	}
}
