package config

import (
	"strings"
	"testing"
)

func TestAFieldIsSetOnceInAnyLetterCase(t *testing.T) {
	const coordinator = common + "listen = '[::1]:80'\n"
	const route = "party = 2\naddress = 'a:1'\n"
	for _, c := range []struct {
		into       File
		text, want string
	}{
		{&Party{}, party + "retention = '7d'\nRetention = '1h'", `"Retention" and "retention"`},
		{&Party{}, party + "retention = '7d'\n\"RETENTION\" = '1h'", `"RETENTION" and "retention"`},
		{&Party{}, party + "[[route]]\n" + route + "Party = 3", `"Party" and "party"`},
		{&Party{}, party + "route = [{party = 2, address = 'a:1', ADDRESS = 'b:1'}]", `"ADDRESS" and "address"`},
		{&Party{}, party + "[[route]]\n" + route + "[[Route]]\ncell = 1\n" + route, `"Route" and "route"`},
		{&Coordinator{}, coordinator + "[[gateway]]\nclient = 'a'\ntoken_file = 't'\nClient = 'b'", `"Client" and "client"`},
		{&Coordinator{}, coordinator + "token_file = 'a'\n\"to\u212Aen_file\" = 'b'", "are one field"}, // a Kelvin sign, which the decoder takes for k
	} {
		if err := parse([]byte(c.text), "/", c.into); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q: got %v, want %q", c.text, err, c.want)
		}
	}
	var p Party
	text := party + "Pool = 4000\n[[route]]\n" + route + "[[route]]\nParty = 3\nAddress = 'b:1'"
	if err := parse([]byte(text), "/", &p); err != nil || p.Pool != 4000 || len(p.Routes) != 2 {
		t.Errorf("fields that are each set once: %+v, %v", p, err)
	}
}
