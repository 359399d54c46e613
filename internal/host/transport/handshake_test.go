package transport

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"net"
	"testing"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// mixed has one process's transport key and another's identity.
type mixed struct {
	Secret
	identity Secret
}

func (m mixed) Identity() ed25519.PrivateKey { return m.identity.Identity() }

func TestWhomAPartyAccepts(t *testing.T) {
	c := must(fixture.New(rand.Reader, 2, 3, 1, frost.RFC9591))
	strangers := must(fixture.New(rand.Reader, 2, 3, 1, frost.RFC9591))
	err := c.SetCells(manifest.Cell{Addresses: []string{"a:1", "a:2", "a:3"}}, manifest.Cell{Number: 1, Addresses: []string{"b:1", "b:2", "b:3"}})
	if err != nil {
		t.Fatal(err)
	}
	otherCluster := c.Manifest.Contents
	otherCluster.Binding = frost.FROST3
	for name, d := range map[string]struct {
		secret   Secret
		self     ident.Peer
		manifest *manifest.Manifest
		want     error
	}{
		"a party of its cell":          {c.Parties[1], ident.Peer{Party: 2}, c.Manifest, nil},
		"a coordinator":                {c.Coordinators[0], ident.Peer{Coordinator: 1}, c.Manifest, nil},
		"itself in another cell":       {c.Parties[0], ident.Peer{Party: 1, Cell: 1}, c.Manifest, nil},
		"itself in its cell":           {c.Parties[0], ident.Peer{Party: 1}, c.Manifest, ErrCell},
		"another cell's other party":   {c.Parties[1], ident.Peer{Party: 2, Cell: 1}, c.Manifest, ErrCell},
		"another cell's coordinator":   {c.Coordinators[0], ident.Peer{Coordinator: 1, Cell: 1}, c.Manifest, ErrCell},
		"a stranger's certificate":     {strangers.Parties[1], ident.Peer{Party: 2}, c.Manifest, ErrStranger},
		"a party under another number": {c.Parties[2], ident.Peer{Party: 2}, c.Manifest, ErrStranger},
		"a coordinator as a party":     {c.Coordinators[0], ident.Peer{Party: 2}, c.Manifest, ErrStranger},
		"a transport key alone":        {mixed{c.Parties[1], strangers.Parties[1]}, ident.Peer{Party: 2}, c.Manifest, ErrSignature},
		"another cluster":              {c.Parties[1], ident.Peer{Party: 2}, must(manifest.New(otherCluster)), ErrCluster},
	} {
		l := must(net.Listen("tcp", "127.0.0.1:0"))
		dialed := make(chan error)
		go func() {
			raw := must(net.Dial("tcp", l.Addr().String()))
			defer raw.Close()
			_, err := must(NewCredentials(d.secret)).Connect(raw, d.manifest, d.self, Urgent, Target{Party: 1})
			dialed <- err
		}()
		raw := must(l.Accept())
		s, err := must(NewCredentials(c.Parties[0])).Accept(raw, c.Manifest, func(Hello) (ident.Peer, error) { return ident.Peer{Party: 1}, nil })
		if !errors.Is(err, d.want) || err == nil && s.Hello.Peer != d.self {
			t.Errorf("%s: got %v, want %v", name, err, d.want)
		}
		raw.Close()
		l.Close()
		if err := <-dialed; (err == nil) != (d.want == nil) {
			t.Errorf("%s: the dialer got %v", name, err)
		}
	}
}

func TestVersionRangesMustOverlap(t *testing.T) {
	ours := Hello{Oldest: 2, Newest: 3, Peer: ident.Peer{Party: 1}}
	for versions, want := range map[[2]uint16]error{{1, 1}: ErrVersion, {1, 2}: nil, {3, 9}: nil, {4, 9}: ErrVersion} {
		if err := ours.agree(Hello{Oldest: versions[0], Newest: versions[1], Peer: ident.Peer{Party: 2}}); !errors.Is(err, want) {
			t.Errorf("%v: got %v, want %v", versions, err, want)
		}
	}
}

func FuzzHello(f *testing.F) {
	seed := Hello{Oldest: 1, Newest: 1, Peer: ident.Peer{Party: 1}}
	f.Add(append(codec.Append(nil, seed.fields), make([]byte, ed25519.SignatureSize)...))
	f.Fuzz(func(t *testing.T, frame []byte) {
		h, _, signature, err := parseHello(frame)
		if err != nil {
			return
		}
		if again, _, _, err := parseHello(append(codec.Append(nil, h.fields), signature...)); err != nil || again != h {
			t.Errorf("%+v comes back as %+v, %v", h, again, err)
		}
	})
}

func FuzzFrame(f *testing.F) {
	f.Add(must(appendFrame(nil, &wire.Beat{Ready: true})))
	f.Add(must(appendFrame(nil, nil)))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, data []byte) {
		payload, err := ReadFrame(bytes.NewReader(data))
		if err != nil {
			return
		}
		var again bytes.Buffer
		if err := WriteFrame(&again, payload); err != nil || !bytes.HasPrefix(data, again.Bytes()) {
			t.Errorf("%x comes back as %x", data, again.Bytes())
		}
	})
}
