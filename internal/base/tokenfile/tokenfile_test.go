package tokenfile_test

import (
	"encoding/base32"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"keelway.example/oncesig/internal/base/tokenfile"
)

const first, second = "9f2c41d07be35a68c1f4e09d3b7a5286", "q3Zx+7Lm0Vt/8RkWb2Ny5A=="

func utf16(bom unicode.BOMPolicy, text string) string {
	encoded, _ := unicode.UTF16(unicode.LittleEndian, bom).NewEncoder().String(text)
	return encoded
}

func TestAFileIsReadAsPeopleSaveIt(t *testing.T) {
	const file = "# workers\n" + first + "\n\n=====\n;old\n //old\n--old\n\t" + second + "\u00a0\n"
	for _, text := range []string{
		file, "\uFEFF" + file, strings.TrimSpace(file), strings.ReplaceAll(file, "\n", "\r"), strings.ReplaceAll(file, "\n", "\r\n"),
		utf16(unicode.UseBOM, file), "#" + strings.Repeat("long ", 5000) + file,
	} {
		if got, err := tokenfile.Parse([]byte(text)); !slices.Equal(got, []string{first, second}) {
			t.Errorf("%.80q gave %q and %v", text, got, err)
		}
	}
}

func TestALineThatIsNoSecretSpoilsTheFile(t *testing.T) {
	for cause, lines := range map[string][]string{
		"not a token alone": {
			"[payments-workers]", "settlement_workers:", `"` + second + `"`, "TOKEN=" + second, "Bearer " + second,
			second + ",", second + " # Ada's", "é" + second,
		},
		"could be guessed": {
			"payments-workers", "SETTLEMENT_WORKERS", "settlementworkersproduction", "PaymentsWorkersProductionEurope", "k8s-prod-workers-v2",
			"rotated-2026-01-09", "workers.example.com", "teams/payments/eu-west-1", "1234567890123456", "changemechangeme123",
			strings.Repeat("0", 64), strings.Repeat("a1", 16),
		},
		"characters, and a token has": {first[:15], strings.Repeat(first, 200)},
		"UTF-16":                      {utf16(unicode.IgnoreBOM, second)},
	} {
		for _, line := range lines {
			tokens, err := tokenfile.Parse([]byte(first + "\r\n\r\n" + line))
			if said := fmt.Sprint(err); tokens != nil || !strings.HasPrefix(said, "line 3 ") || !strings.Contains(said, cause) || strings.Contains(said, line) {
				t.Errorf("%.80q gave %d tokens and %v", line, len(tokens), err)
			}
		}
	}
	if _, err := tokenfile.Parse([]byte("#" + first)); err == nil {
		t.Error("a file needs no token")
	}
}

func TestWhatGeneratorsMakeIsTaken(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for name, spell := range map[string]func([]byte) string{
		"hex":       func(b []byte) string { return hex.EncodeToString(b[:16]) },
		"base32":    func(b []byte) string { return base32.StdEncoding.EncodeToString(b)[:26] },
		"base64":    func(b []byte) string { return "x" + base64.StdEncoding.EncodeToString(b) },
		"base64url": func(b []byte) string { return "live_" + base64.RawURLEncoding.EncodeToString(b) },
		"UUID":      func(b []byte) string { return fmt.Sprintf("%x-%x-%x-%x-%x", b[:4], b[4:6], b[6:8], b[8:10], b[10:16]) },
	} {
		for b := range 2000 {
			secret := make([]byte, 32)
			_, _ = random.Read(secret)
			if _, err := tokenfile.Parse([]byte(spell(secret))); err != nil {
				t.Errorf("%s %d: %s: %v", name, b, spell(secret), err)
			}
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte("# a\r" + first + "\n" + second))
	f.Add([]byte(utf16(unicode.UseBOM, first)))
	f.Fuzz(func(t *testing.T, text []byte) {
		tokens, err := tokenfile.Parse(text)
		if err != nil {
			return
		}
		if again, err := tokenfile.Parse([]byte(strings.Join(tokens, "\n"))); len(tokens) == 0 || !slices.Equal(tokens, again) {
			t.Errorf("%q became %q and %v", tokens, again, err)
		}
	})
}
