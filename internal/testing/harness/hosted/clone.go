package hosted

import (
	"encoding/gob"
	"errors"
	"io"
	"time"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/party"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/safety"
)

// Kind says what an event is.
type Kind uint8

// The kinds of event.
const (
	Tick Kind = iota
	LinkUp
	LinkDown
	Message
	Mark // comes straight back, to mark a place in the output
)

// Event is an input of a clone, or one of its outputs.
type Event struct {
	Kind    Kind
	Now     time.Duration
	Peer    ident.Peer
	Message []byte
}

// IncarnationOf is the incarnation of the clones with this seed.
func IncarnationOf(seed uint64) ident.Incarnation {
	return safety.NewChannels(keyOf(seed)).Incarnation()
}

func keyOf(seed uint64) *seal.Key {
	key := new(seal.Key)
	hosttest.New(^seed).Random(key[:])
	return key
}

// CloneCommand runs a party whose every step follows from a seed and from the
// events on standard input. Processes that are given the same ones therefore hold
// the same memory: incarnation, seats, nonces, random stream and disk.
func CloneCommand() *cobra.Command {
	var seed uint64
	cmd := PartyCommand("clone", func(cmd *cobra.Command, cfg *config.Party) error {
		setup, err := load(cfg)
		if err != nil {
			return err
		}
		h := hosttest.New(seed)
		setup.Incarnation = safety.Clone(party.Identity(setup.Manifest, setup.Secret, cfg.Cell), keyOf(seed))
		p := party.New(h, memdisk.New(h.Time), setup)
		if err := follow(h, p, gob.NewDecoder(cmd.InOrStdin()), gob.NewEncoder(cmd.OutOrStdout())); !errors.Is(err, io.EOF) {
			return err
		}
		return nil
	})
	cmd.Flags().Uint64Var(&seed, "seed", 0, "the same for all clones of one process")
	return cmd
}

// follow answers each list of events with a list of outputs.
func follow(h *hosttest.Host, p *party.Party, in *gob.Decoder, out *gob.Encoder) error {
	for {
		var events, outputs []Event
		if err := in.Decode(&events); err != nil {
			return err
		}
		for _, e := range events {
			h.Advance(e.Now - h.Now())
			switch e.Kind {
			case Tick:
			case LinkUp:
				p.LinkUp(e.Peer)
			case LinkDown:
				p.LinkDown(e.Peer)
			case Mark:
				outputs = append(outputs, e)
			case Message:
				m, err := wire.Decode(e.Message)
				if err != nil {
					return err
				}
				p.Receive(e.Peer, m)
			}
			h.Run()
			for _, sent := range h.Outbox {
				outputs = append(outputs, Event{Kind: Message, Peer: sent.To, Message: wire.Append(nil, sent.Message)})
			}
			h.Outbox = nil
		}
		if err := out.Encode(outputs); err != nil {
			return err
		}
	}
}
