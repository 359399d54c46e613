package access

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/policy"
)

// operator runs a policy command as a party's operator, on the file that the party watches.
func (c *cluster) operator(p ident.Party, args ...string) (string, error) {
	path := c.PolicyPath(p)
	args = append([]string{"policy"}, append(args, "--manifest", c.ManifestPath(), "--admin-key", strings.TrimSuffix(path, ".policy")+".admin")...)
	if args[1] != "await" {
		args = append(args, "--policy", path)
	}
	return c.Run(args...)
}

// await gives `policy await` the policies of the first n operators.
func (c *cluster) await(n ident.Party, args ...string) (string, error) {
	args = append([]string{"await"}, args...)
	for p := range n {
		args = append(args, c.PolicyPath(p+1))
	}
	return c.operator(1, args...)
}

func (c *cluster) fourOperators(args ...string) {
	c.t.Helper()
	for p := range ident.Party(4) {
		_, err := c.operator(p+1, args...)
		c.Must(err)
	}
}

// says checks a command's output, and whether it succeeded.
func (c *cluster) says(succeeds bool, want string) func(string, error) {
	return func(out string, err error) {
		c.t.Helper()
		if !strings.Contains(out, want) || (err == nil) != succeeds {
			c.t.Errorf("want %q and success %t; got %v:\n%s", want, succeeds, err, out)
		}
	}
}

// plausibleSlip changes one digit of an ID so that the result is still a point of the group.
func plausibleSlip(id client.KeyID) client.KeyID {
	for i := 0; ; i++ {
		slip := id
		slip[i/15] ^= byte(1 + i%15)
		if _, err := curve.Decode(curve.Encoded(slip)); err == nil {
			return slip
		}
	}
}

func TestEmergencyCommandsRefuseWhatWouldDoNothing(t *testing.T) {
	c := start(t, dev.Plan{})
	key := c.Keys[0]
	own, other := c.Status(c.Party(1)).Incarnation, c.Status(c.Party(2)).Incarnation
	for want, args := range map[string][]string{
		"there is no key":             {"disable-key", key.ID.String(), plausibleSlip(key.ID).String()},
		"no key labelled":             {"disable-key", "key-l"},
		"does not list it":            {"enable-key", key.Label},
		"it is a run of party 2":      {"quarantine", other},
		"only its own party":          {"quarantine", "--offline", "p2/" + other},
		"no node has seen":            {"quarantine", strings.Repeat("0", 16)},
		"the policy does not list it": {"quarantine", "--lift", own},
	} {
		c.says(false, want)(c.operator(1, args...))
	}
	c.says(true, "signed version 2")(c.operator(1, "quarantine", own))
}

func TestADisabledKeyIsNeverHandedOutAsLive(t *testing.T) {
	c := start(t, dev.Plan{})
	key, parent := c.Keys[0], c.Keys[1]
	sdk := c.as(c.guest("*"), c.Coordinators[0])
	c.fourOperators("disable-key", key.Label)
	c.fourOperators("disable-key", parent.ID.String(), "--path", "a/1")
	c.says(true, "withstands: 3")(c.await(4, "--key", parent.Label, "--path", "a/1", "--hosts", "3", "--wait", "1m"))
	c.says(true, "signed version")(c.operator(5, "disable-key", key.Label))

	for _, api := range []*client.Client{c.Client(), sdk} {
		c.deniedToSign("the disabled key", api, key)
		found, findErr := api.FindKey(t.Context(), "", key.Label)
		got, getErr := api.GetKey(t.Context(), key.ID)
		page, listErr := api.ListKeys(t.Context(), "", "", 0)
		for _, err := range []error{findErr, getErr, listErr} {
			c.Must(err)
		}
		if !found.Disabled || !got.Disabled || !page.Keys[0].Disabled || page.Keys[1].Disabled {
			t.Errorf("found %v, got %v and listed %v", found, got, page.Keys)
		}
	}
	c.says(true, key.Label+"\tDISABLED")(c.Run("keys", "list"))
	c.says(false, "is disabled")(c.Run("keys", "create", "fresh", key.Label))
	c.says(false, "is disabled")(c.Run("keys", "create", "--dry-run", key.Label))
	c.says(false, "DISABLED")(c.Run("keys", "show", key.Label, "--path", "any"))
	c.says(false, "DISABLED")(c.Run("keys", "show", parent.Label, "--path", "a/1"))
	c.says(true, parent.Label+"\n")(c.Run("keys", "show", parent.Label, "--path", "a/2"))
	if out, err := c.Run("keys", "show", key.Label, "--pem"); err == nil || strings.Contains(out, "PUBLIC KEY") {
		t.Errorf("its PEM: %v\n%s", err, out)
	}
	c.Kill(c.Party(7))
	if out, err := c.Run("keys", "create", key.Label); err == nil || !strings.Contains(out, "disabled") {
		t.Errorf("with a party down: %v\n%s", err, out)
	}
}

func TestAnAdminKeyLooksKeysUpAndDoesNothingElse(t *testing.T) {
	c := start(t, dev.Plan{})
	identity, err := client.LoadOperator(c.ManifestPath(), strings.TrimSuffix(c.PolicyPath(3), ".policy")+".admin")
	c.Must(err)
	api, key := c.connect(c.Coordinators[0], client.Access{Identity: identity}), c.Keys[0]
	if found, err := api.FindKey(t.Context(), "", key.Label); err != nil || found != key {
		t.Errorf("found %v, %v", found, err)
	}
	signed := c.signs(c.Client(), key)
	c.deniedToSign("an operator", api, key)
	_, err = api.Lookup(t.Context(), signed)
	c.denied("a stored result", err)
	_, err = api.CreateKeys(t.Context(), "", []string{"new"}, nil)
	c.denied("a new key", err)
}

func TestADeniedGroupCanBeAwaitedWhileNoKeysCanBeListed(t *testing.T) {
	c := start(t, dev.Plan{})
	card := filepath.Join(t.TempDir(), "guest.card")
	c.Must(fixture.Seeded(200).Client.Public().Save(card))
	c.Kill(c.Parties...)
	c.Start(c.Parties[:6]...)
	c.AwaitReady(c.Parties[:6]...)
	c.AwaitReady(c.Coordinators...)
	c.says(false, "add --spelling-checked")(c.await(4, "--card", card, "--group", "default", "--timeout", "2s"))
	c.says(true, "withstands")(c.await(4, "--card", card, "--group", "default", "--timeout", "2s", "--spelling-checked"))
}

func TestAwaitCountsTheWeakestCell(t *testing.T) {
	c := start(t, dev.Plan{Cells: 2})
	card := filepath.Join(t.TempDir(), "guest.card")
	guest := fixture.Seeded(200).Client.Public()
	c.Must(guest.Save(card))
	c.amend(c.Parties[:7], func(r *policy.Rules) {
		r.Clients = append(r.Clients, policy.Client{Name: "guest", Key: guest, Use: []string{"*"}})
	})
	c.says(false, "still allows it")(c.await(4, "--card", card))
	c.says(false, "check its spelling")(c.await(4, "--card", card, "--group", "Default"))
	c.Kill(c.Parties[11:]...) // 5, 6 and 7 of the second cell
	c.fourOperators("revoke-client", "guest")
	c.says(false, "it takes the policies of 4 operators")(c.await(3, "--card", card))
	for withstands := range 4 {
		c.Start(c.Parties[10+withstands])
		c.Await(func() error {
			_, err := c.await(4, "--card", card, "--hosts", fmt.Sprint(withstands), "--wait", "0s")
			return err
		})
		c.Await(func() error {
			out, err := c.await(4, "--card", card, "--wait", "0s")
			if strings.Count(out, "has not answered") > 3-withstands && !strings.Contains(out, fmt.Sprint("withstands: ", withstands)) {
				return errors.New(out) // a party that is up was late, and so was not counted
			}
			c.says(withstands > 0, fmt.Sprint("withstands: ", withstands))(out, err)
			return nil
		})
	}

	// The files that revoked the client count for nothing once an operator has let it back in.
	var stale []string
	for p := range ident.Party(4) {
		stale = append(stale, filepath.Join(t.TempDir(), "policy.toml"))
		c.copyFile(c.PolicyPath(p+1), stale[p])
	}
	c.says(true, "signed version")(c.operator(1, "add-client", "guest", card, "--group", "*"))
	c.Await(func() error {
		out, _ := c.await(0, append(stale, "--card", card, "--wait", "0s")...)
		if !strings.Contains(out, "NOT in force") {
			return errors.New(out)
		}
		return nil
	})
}

func TestARemovedCellThatIsDeadHoldsNothingUp(t *testing.T) {
	c := start(t, dev.Plan{Cells: 2})
	c.Kill(c.Parties[7:]...)
	c.Must(c.operators.SetCells(c.operators.Manifest.Cells[0]))
	c.Must(c.operators.Manifest.Save(c.ManifestPath()))
	c.fourOperators("disable-key", "--offline", c.Keys[0].ID.String())
	c.says(true, "withstands: 3")(c.await(0, "--key", c.Keys[0].Label, "--hosts", "3", "--wait", "1m"))
	c.says(true, "safe to restart")(c.Run("status", "--safe-to-restart", "--wait", "2m"))
}

func TestOnlyOperatorsAreShownThePolicies(t *testing.T) {
	c := start(t, dev.Plan{})
	id := c.operators.Manifest.Cluster().ID
	foreign, err := fixture.Seeded(2).Succeed(rand.NewChaCha8([32]byte{}), 4, 7, c.operators.Manifest.Cluster().Everyone())
	c.Must(err)
	for _, ask := range []struct {
		api       *client.Client
		successor []byte
	}{{c.Client(), nil}, {c.as(c.operators.Client, c.Coordinators[0]), nil}, {c.as(c.operators.Client, c.Coordinators[0]), foreign.Manifest.Bytes()}} {
		request := &pb.GetSignedStateRequest{Epoch: id[:], Challenge: make([]byte, 32), Successor: string(ask.successor)}
		if state, err := ask.api.SignedState(t.Context(), request); err != nil || len(state.Policies) > 0 || len(state.Manifests) != 1 {
			t.Errorf("unasked: %v, %v", state, err)
		}
		request.Policies = true
		_, err := ask.api.SignedState(t.Context(), request)
		c.denied("the policies", err)
	}
}

func TestAPolicyReachesACellWhoseHostsKeepItBack(t *testing.T) {
	c := start(t, dev.Plan{Cells: 2, Party: func(n *dev.Node, cfg *config.Party) {
		if n.Peer.Cell == 1 {
			text, err := os.ReadFile(cfg.Policy)
			if cfg.Policy += ".kept"; err != nil || os.WriteFile(cfg.Policy, text, 0o600) != nil {
				t.Fatal("cannot copy the policy: ", err)
			}
		}
	}})
	c.Kill(c.Coordinators...)
	c.Must(c.operators.Amend(1, disable(c.Keys[0])))
	c.Must(c.operators.Policies[0].Save(c.PolicyPath(1)))
	c.awaitLatestPolicy(c.Parties[7:8])
}

func TestALostPolicyKeepsWhatItForbade(t *testing.T) {
	c := start(t, dev.Plan{})
	worker, risk, key := c.guest("*"), fixture.Seeded(201).Client, c.Keys[0]
	c.says(true, "signed version")(c.operator(1, "quarantine", "--offline", "00112233aabbccdd"))
	c.fourOperators("require-approver", "guest", c.card(risk), "*")
	c.fourOperators("disable-key", key.Label)
	c.says(true, "withstands: 3")(c.await(4, "--key", key.Label, "--hosts", "3", "--wait", "1m"))

	c.Must(os.Remove(c.PolicyPath(1)))
	c.says(true, `"guest" use=[] create=[]`)(c.operator(1, "init", "--lost"))
	c.says(true, "signed version")(c.operator(1, "add-client", "worker", c.card(worker), "--group", "*"))
	c.says(true, "quarantined  00112233aabbccdd")(c.Run("policy", "show", "--manifest", c.ManifestPath(), "--policy", c.PolicyPath(1)))
	c.says(true, "withstands: 3")(c.await(4, "--key", key.Label, "--hosts", "3", "--wait", "1m"))
	c.says(true, "withstands: 3")(c.await(4, "--card", c.card(worker), "--approver", c.card(risk), "--hosts", "3", "--wait", "1m"))
}

func TestALostPolicyIsNotReplacedByOneThatThePartiesWouldIgnore(t *testing.T) {
	c := start(t, dev.Plan{})
	replace := func(flags ...string) (string, error) {
		c.Must(os.RemoveAll(c.PolicyPath(1)))
		return c.operator(1, append([]string{"init", "--lost"}, flags...)...)
	}
	c.says(true, "signed version 90000000000000")(replace("--version", "90000000000000"))
	c.Await(func() error {
		if got := c.Status(c.Parties[0]).PolicyVersion; got != 90000000000000 {
			return fmt.Errorf("party 1 obeys policy %d", got)
		}
		return nil
	})
	c.Await(func() error { // until a party that answers has it
		if out, err := replace(); err == nil || !strings.Contains(out+err.Error(), "give a higher --version") {
			return errors.New(out)
		}
		return nil
	})
	c.says(true, "signed version 90000000000001")(replace("--version", "90000000000001"))
}

func TestAClientThatIsDeniedEveryGroupIsRevoked(t *testing.T) {
	c := start(t, dev.Plan{})
	card := c.card(c.guest("*"))
	c.fourOperators("deny-group", "guest", "*")
	c.says(true, "withstands: 3")(c.await(4, "--card", card, "--hosts", "3", "--wait", "1m"))
}
