//go:build linux

package main

import (
	"context"
	"flag"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/node/daemon"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/safety"
)

// members is the size of the lane, which is of parties 1 to 4.
const members = 4

// seedOf gives a witness an incarnation whose lease tags the coordinators can make for themselves.
func seedOf(p ident.Party) *seal.Key { return &seal.Key{1: byte(p)} }

// echo is a real party, but for spends: it hears of none, and grants whatever claim it is sent a receipt for,
// and votes as it is told that another has.
type echo struct {
	host.Machine
	host     host.Host
	self     ident.Peer
	channels *safety.Channels
}

func (e *echo) Receive(from ident.Peer, m wire.Message) {
	if receipt, ok := m.(*wire.Receipt); ok && receipt.Kind == wire.ClaimSpend {
		receipt.JournalLength = 1
		e.channels.Issue(e.self, from, receipt)
		e.host.After(*trip, func() { e.host.Send(from, receipt) })
		return
	}
	if _, ok := m.(*wire.Voted); ok {
		e.host.After(*trip, func() { e.host.Send(from, m) })
		return
	}
	e.Machine.Receive(from, m)
}

func witness() error {
	cfg := new(config.Party)
	if err := config.Load(flag.Arg(0), cfg); err != nil {
		return err
	}
	e := new(echo)
	return daemon.RunParty(context.Background(), cfg, daemon.Hooks{
		Start: func(c safety.Config) *safety.Incarnation {
			in := safety.Clone(c, seedOf(c.Party))
			e.self, e.channels = in.Self(), safety.NewChannels(seedOf(c.Party))
			return in
		},
		Host:    func(h host.Host) host.Host { e.host = h; return h },
		Machine: func(m host.Machine) host.Machine { e.Machine = m; return e },
	})
}
