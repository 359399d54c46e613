package admin

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/cli/command"
	"keelway.example/oncesig/internal/ops/oncall"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
)

// These commands are typed in a hurry. Each checks with the cluster that what it
// names exists, since a slip would otherwise succeed and stop nothing.

func init() {
	for _, build := range []func() *cobra.Command{newDisableKeyCmd, newEnableKeyCmd, newQuarantineCmd, newAwaitCmd} {
		command.Register("policy", build)
	}
}

// operatorLink asks the cluster as the operator, whose --manifest and --admin-key the command has.
type operatorLink struct {
	cmd     *cobra.Command
	where   *command.ConnectFlags
	offline bool
	visitor bool    // it asks as nobody
	signer  *signer // if set, it asks the parties themselves when it has no URL
	client  *client.Client
}

func addOperatorLink(cmd *cobra.Command) *operatorLink {
	l := &operatorLink{cmd: cmd, where: command.AddURLFlags(cmd)}
	cmd.Flags().BoolVar(&l.offline, "offline", false, "do not check with the cluster; a slip may then go unnoticed")
	return l
}

func (l *operatorLink) open() (_ *client.Client, err error) {
	if l.client == nil {
		flag := func(name string) string { return l.cmd.Flag(name).Value.String() }
		l.client, err = l.where.OpenAs(func(string) (client.Access, error) {
			if l.visitor {
				return command.Visit(flag("manifest"))
			}
			identity, err := client.LoadOperator(flag("manifest"), flag("admin-key"))
			return client.Access{Identity: identity}, err
		})
	}
	return l.client, err
}

func (l *operatorLink) close() {
	if l.client != nil {
		l.client.Close()
	}
}

// unchecked adds the way round to an error that left the question open.
func unchecked(err error) error {
	if err == nil || errors.Is(err, client.ErrUnknownKey) || errors.Is(err, client.ErrInvalid) {
		return err
	}
	return fmt.Errorf("it could not be checked with the cluster: %w\nIf the cluster is out of reach, give the ID and add --offline", err)
}

// keyFlags name keys for an operator: by ID or label, and perhaps their children.
type keyFlags struct {
	*operatorLink
	group    string
	path     *command.PathFlag
	manifest func() (*manifest.Manifest, error)
}

func addKeyFlags(cmd *cobra.Command) *keyFlags {
	f := &keyFlags{operatorLink: addOperatorLink(cmd), path: command.AddPathFlag(cmd)}
	f.manifest = sync.OnceValues(func() (*manifest.Manifest, error) { return manifest.Load(cmd.Flag("manifest").Value.String()) })
	cmd.Flags().StringVar(&f.group, "group", client.DefaultGroup, "where to look for a label")
	return f
}

// resolve needs no cluster for an ID that is listed.
func (f *keyFlags) resolve(arg string, listed func(ident.Key) bool) (ident.Key, error) {
	m, err := f.manifest()
	if err == nil {
		err = m.Binding.CheckPath(f.path.String())
	}
	if err != nil {
		return ident.Key{}, err
	}
	trunk := command.PathFlag(m.Binding.Trunk(f.path.String())) // disabling an output's key would leave its script paths open
	id, notID := client.ParseKeyID(arg)
	switch child, err := trunk.Of(m.Binding, id); {
	case notID == nil && err == nil && listed(ident.Key(child)):
		return ident.Key(child), nil
	case f.offline && notID != nil:
		return ident.Key{}, fmt.Errorf("%w, and --offline finds no label", notID)
	case f.offline && !command.PossibleKey(client.Curve(m.Binding.Curve()), id):
		return ident.Key{}, errors.New("no key can have that ID; check its digits")
	case f.offline:
		return ident.Key(child), err
	}
	c, err := f.open()
	if err != nil {
		return ident.Key{}, unchecked(err)
	}
	key, err := command.FindKey(f.cmd.Context(), c, f.group, arg)
	if err != nil {
		return ident.Key{}, unchecked(err)
	}
	child, err := trunk.Of(m.Binding, key.ID)
	return ident.Key(child), err
}

func newDisableKeyCmd() *cobra.Command {
	return newKeySwitch(&cobra.Command{Use: "disable-key KEY...", Short: "Stop every client using keys, given by ID or label"}, true)
}

func newEnableKeyCmd() *cobra.Command {
	return newKeySwitch(&cobra.Command{Use: "enable-key KEY...", Short: "Undo disable-key"}, false)
}

func newKeySwitch(cmd *cobra.Command, disable bool) *cobra.Command {
	cmd.Args = positional(1)
	keys := addKeyFlags(cmd)
	return amending(cmd, func(rules *policy.Rules, current *policy.Signed, args []string) error {
		defer keys.close()
		return setListed(&rules.Disabled, args, disable, func(arg string) (ident.Key, error) { return keys.resolve(arg, current.Disables) })
	})
}

func newQuarantineCmd() *cobra.Command {
	cmd := &cobra.Command{
		Use: "quarantine INCARNATION...", Short: "Disown one run of this party, such as one side of a fork", Args: positional(1),
	}
	lift, link := cmd.Flags().Bool("lift", false, "end the quarantine"), addOperatorLink(cmd)
	return amending(cmd, func(rules *policy.Rules, current *policy.Signed, args []string) error {
		defer link.close()
		return setListed(&rules.Quarantined, args, !*lift, func(arg string) (policy.Run, error) {
			run, err := policy.ParseRun(arg, current.Party())
			if err != nil || *lift || link.offline {
				return run, err
			}
			return run, checkOwnRun(link, current.Party(), run)
		})
	})
}

func checkOwnRun(link *operatorLink, own ident.Party, run policy.Run) error {
	m, err := manifest.Load(link.cmd.Flag("manifest").Value.String())
	if err != nil {
		return err
	}
	c, err := link.open()
	if err != nil {
		return unchecked(err)
	}
	cluster, err := oncall.Fetch(link.cmd.Context(), c)
	if err != nil {
		return unchecked(err)
	}
	switch owners := oncall.Owners(cluster, m.Epoch(), run.String()); {
	case slices.Contains(owners, int(own)):
		return nil
	case len(owners) > 0:
		return fmt.Errorf("it is a run of party %d, and only that party's operator can quarantine it; this is party %d's policy", owners[0], own)
	}
	return fmt.Errorf("no node has seen that run of party %d in epoch %d, whose policy this is; check its digits and epoch against `oncesig status`, or add --offline", own, m.Epoch())
}

// setListed puts what args name on the list, or takes it off.
func setListed[T comparable](list *[]T, args []string, listed bool, parse func(string) (T, error)) error {
	members := map[T]bool{}
	for _, item := range *list {
		members[item] = true
	}
	for _, arg := range args {
		item, err := parse(arg)
		if _, known := members[item]; err == nil && !listed && !known {
			err = errors.New("the policy does not list it; see `oncesig policy show`")
		}
		if err != nil {
			return fmt.Errorf("%.80q: %w", arg, err)
		}
		members[item] = listed
	}
	*list = nil // signing sorts it again
	for item, member := range members {
		if member {
			*list = append(*list, item)
		}
	}
	return nil
}
