package sharefile

import (
	"bytes"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

var (
	one    = "01" + strings.Repeat("0", 62)
	two    = "02" + strings.Repeat("0", 62)
	secret = strings.Repeat("5e", 31) + "05"
	point  = strings.Repeat("ab", 32)
	sample = fmt.Sprintf(`{"group":"retail","label":"é","verifying_key":%q,"min_signers":2,"identifier":%q,"signing_share":%q,"verifying_shares":{%q:%q,%q:%q}}`+"\n",
		point, one, secret, one, point, two, point)
)

func TestWritingGivesBackWhatWasRead(t *testing.T) {
	edited := "\ufeff" + strings.NewReplacer("\n", "\r\n\r\n", secret, strings.ToUpper(secret)).Replace(sample)
	shares, err := Read(strings.NewReader(edited), 1)
	if err != nil {
		t.Fatal(err)
	}
	var out bytes.Buffer
	if err := Write(&out, shares...); err != nil || out.String() != sample {
		t.Fatalf("wrote %s, %v", &out, err)
	}
}

func TestAnyLineEndsAndUTF16AreRead(t *testing.T) {
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(sample + sample)
	for _, text := range []string{wide, strings.ReplaceAll(sample+sample, "\n", "\r")} {
		if shares, err := Read(strings.NewReader(text), 2); err != nil || len(shares) != 2 || shares[1].Label != "é" {
			t.Errorf("%.20q gives %d shares, %v", text, len(shares), err)
		}
	}
}

func TestRefusalsNameTheCauseAndNoSecret(t *testing.T) {
	for _, c := range []struct{ from, to, want string }{
		{`"min_signers":2`, `"min_signers":1`, "whole private key"},
		{`"min_signers":2`, `"min_signers":3`, "lists 2 holders"},
		{`"min_signers":2`, `"min_signers":"` + secret + `"`, `"min_signers" has the wrong type`},
		{`"group"`, `"private_key"`, `no field "private_key"`},
		{`"min_signers":2`, `"min_signers":null`, "min_signers is missing"},
		{"é", "\xe9", "UTF-8"},
		{`"group"`, `"label"`, "no field twice"},
		{one, strings.Repeat("0", 64), "identifier is zero"},
		{secret, secret[:62] + "ff", "signing_share must be a little-endian"},
		{secret, secret + secret, "signing_share"},
		{point, "xy", "verifying_key"},
		{`,"verifying_shares"`, "\n", "line 1: each line must be one whole JSON object"},
		{"é", strings.Repeat("x", maxLine), "line 1 has more than"},
		{"\n", "\n" + sample, "more than 1 keys"},
	} {
		_, err := Read(strings.NewReader(strings.Replace(sample, c.from, c.to, 1)), 1)
		if err == nil || !strings.Contains(err.Error(), c.want) || strings.Contains(err.Error(), secret[:8]) {
			t.Errorf("got %v, want %q", err, c.want)
		}
	}
}

func TestIdentifiersAreNumbersOrHex(t *testing.T) {
	for text, want := range map[string]string{"7": "7", "300": "300", two: "2", secret: secret} {
		id, err := ParseIdentifier(text)
		if err != nil || id.String() != want {
			t.Errorf("%s gives %v, %v", text, id, err)
		}
	}
	for _, text := range []string{"", "0", "-1", "alice", point} {
		if _, err := ParseIdentifier(text); err == nil {
			t.Errorf("%q passed", text)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add([]byte(sample))
	f.Fuzz(func(t *testing.T, text []byte) {
		shares, err := Read(bytes.NewReader(text), 10)
		if err != nil {
			return
		}
		var out bytes.Buffer
		if err := Write(&out, shares...); err != nil {
			t.Fatal(err)
		}
		again, err := Read(&out, 10)
		if err != nil || !reflect.DeepEqual(shares, again) {
			t.Fatalf("what was written reads differently: %v", err)
		}
	})
}
