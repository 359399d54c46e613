package apiserver_test

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"net"
	"testing"
	"time"
)

// stopwatch adds up the time that its user spends outside reads and writes.
type stopwatch struct {
	net.Conn
	since time.Time
	total *time.Duration
}

func (s *stopwatch) pause(call func([]byte) (int, error), p []byte) (int, error) {
	*s.total += time.Since(s.since)
	defer func() { s.since = time.Now() }()
	return call(p)
}

func (s *stopwatch) Read(p []byte) (int, error)  { return s.pause(s.Conn.Read, p) }
func (s *stopwatch) Write(p []byte) (int, error) { return s.pause(s.Conn.Write, p) }

// BenchmarkHandshake gives a server's computing for each thing that an operator or a client can choose.
func BenchmarkHandshake(b *testing.B) {
	p256, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	p384, _ := ecdsa.GenerateKey(elliptic.P384(), rand.Reader)
	_, ed, _ := ed25519.GenerateKey(rand.Reader)
	rsa2048, _ := rsa.GenerateKey(rand.Reader, 2048)
	rsa4096, _ := rsa.GenerateKey(rand.Reader, 4096)
	for _, c := range []struct {
		name             string
		key              crypto.Signer
		exchange         tls.CurveID
		tickets, resumes bool
	}{
		{"P-256", p256, tls.X25519MLKEM768, true, false},
		{"P-256, no tickets", p256, tls.X25519MLKEM768, false, false},
		{"P-256, resumed", p256, tls.X25519MLKEM768, true, true},
		{"P-256, X25519 alone", p256, tls.X25519, true, false},
		{"Ed25519", ed, tls.X25519MLKEM768, true, false},
		{"P-384", p384, tls.X25519MLKEM768, true, false},
		{"RSA-2048", rsa2048, tls.X25519MLKEM768, true, false},
		{"RSA-2048, resumed", rsa2048, tls.X25519MLKEM768, true, true},
		{"RSA-4096", rsa4096, tls.X25519MLKEM768, true, false},
	} {
		b.Run(c.name, func(b *testing.B) {
			template := &x509.Certificate{DNSNames: []string{"x"}, NotAfter: time.Now().Add(time.Hour)}
			der, err := x509.CreateCertificate(rand.Reader, template, template, c.key.Public(), c.key)
			if err != nil {
				b.Fatal(err)
			}
			leaf, _ := x509.ParseCertificate(der)
			server := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: c.key}}, SessionTicketsDisabled: !c.tickets}
			client := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "x", CurvePreferences: []tls.CurveID{c.exchange}}
			client.RootCAs.AddCert(leaf)
			var total time.Duration
			l, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				b.Fatal(err)
			}
			defer l.Close()
			for b.Loop() {
				if client.ClientSessionCache == nil || !c.resumes {
					client.ClientSessionCache = tls.NewLRUClientSessionCache(1)
				}
				done := make(chan struct{})
				go func() {
					defer close(done)
					if conn, err := tls.Dial("tcp", l.Addr().String(), client); err == nil {
						_, _ = conn.Read(make([]byte, 1)) // the ticket, and then the end
						_ = conn.Close()
					}
				}()
				socket, _ := l.Accept()
				if err := tls.Server(&stopwatch{socket, time.Now(), &total}, server).Handshake(); err != nil {
					b.Fatal(err)
				}
				_ = socket.Close()
				<-done
			}
			b.ReportMetric(float64(total.Microseconds())/float64(b.N), "server-us")
		})
	}
}
