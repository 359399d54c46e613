// Package hosted runs the real party code in processes that the product would
// never start: one that lies, and one whose memory has identical twins.
package hosted

import (
	"crypto/rand"
	"errors"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/keys"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/node/daemon"
	"keelway.example/oncesig/internal/party"
	"keelway.example/oncesig/internal/safety"
	"keelway.example/oncesig/internal/testing/harness/hostile"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
	"keelway.example/oncesig/internal/trust/secret"
)

// Protection names something that the unprotected binary can do without.
type Protection string

// The protections.
const (
	DrawWitnesses  Protection = "draw-witnesses"
	SpendWitnesses Protection = "spend-witnesses"
	SeatsInMemory  Protection = "seats-in-memory"
)

// Protections lists them all.
var Protections = []Protection{DrawWitnesses, SpendWitnesses, SeatsInMemory}

// PartyCommand is a hidden command that takes a party's --config.
func PartyCommand(name string, run func(*cobra.Command, *config.Party) error) *cobra.Command {
	cmd := &cobra.Command{Use: name, Hidden: true, Args: cobra.NoArgs}
	path := cmd.Flags().String("config", "", "the party's TOML `file`")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		var cfg config.Party
		if err := config.Load(*path, &cfg); err != nil {
			return err
		}
		return run(cmd, &cfg)
	}
	return cmd
}

// load reads what a party is built from, but for its incarnation.
func load(cfg *config.Party) (party.Config, error) {
	m, manifestErr := manifest.Load(cfg.Manifest)
	own, secretErr := secret.LoadParty(cfg.Secret)
	if err := errors.Join(manifestErr, secretErr); err != nil {
		return party.Config{}, err
	}
	signed, err := policy.Load(m, own.Number, cfg.Policy)
	return party.Config{Manifest: m, Secret: own, Policy: signed, Tuning: daemon.Tuning(cfg)}, err
}

// LiarCommand runs a party whose enclave is broken.
func LiarCommand() *cobra.Command {
	var lies string
	var lying hostile.LiarConfig
	cmd := PartyCommand("liar", func(cmd *cobra.Command, cfg *config.Party) error {
		setup, err := load(cfg)
		if err != nil {
			return err
		}
		if lying.Lies, err = hostile.ParseLies(lies); err != nil {
			return err
		}
		var seed seal.Key
		rand.Read(seed[:])
		lying.Channels, lying.Member = safety.NewChannels(&seed), keys.NewMember(setup.Manifest, setup.Secret)
		lying.Self = ident.Peer{Cell: cfg.Cell, Party: setup.Secret.Number, Incarnation: lying.Channels.Incarnation()}
		var liar *hostile.Liar
		return daemon.RunParty(cmd.Context(), cfg, daemon.Hooks{
			Start: func(cfg safety.Config) *safety.Incarnation { return safety.Clone(cfg, &seed) },
			Host: func(h host.Host) host.Host {
				liar = hostile.NewLiar(h, lying)
				return liar
			},
			Machine: func(m host.Machine) host.Machine { return liar.Wrap(m) },
		})
	})
	cmd.Flags().StringVar(&lies, "lies", "all", "the lies to tell")
	cmd.Flags().Float64Var(&lying.Rate, "rate", 1, "the share of its chances to lie that it takes")
	return cmd
}
