// Package admin holds the commands that make and sign what a cluster trusts: identities, manifests, policies and successions.
package admin

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/base/textfile"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/ops/cli/command"
	"keelway.example/oncesig/internal/trust/manifest"
)

func init() {
	command.Register("", func() *cobra.Command { return command.Group("manifest", "Agree on who is in the cluster") })
	for _, build := range []func() *cobra.Command{
		newManifestAssembleCmd, newManifestReviseCmd, newManifestSignCmd, newManifestMergeCmd, newManifestVerifyCmd, newManifestShowCmd,
	} {
		command.Register("manifest", build)
	}
}

func manifestFileFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("manifest", manifestName, "the manifest's `file`")
}

func adminKeyFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("admin-key", adminName, "the `file` of the operator's admin key")
}

func cellsFlag(cmd *cobra.Command) *[]string {
	return cmd.Flags().StringArray("cell", nil, "a cell, as `NUMBER=HOST:PORT,...` with an address for each party in order; may be repeated")
}

// parseCells keeps new cells within their epoch's hundred, or a successor could take the number of one that has been removed.
func parseCells(specs []string, first ident.Cell, listed []manifest.Cell) ([]manifest.Cell, error) {
	var cells []manifest.Cell
	for _, spec := range specs {
		digits, list, _ := strings.Cut(spec, "=")
		number, err := strconv.ParseUint(strings.TrimSpace(digits), 10, 16)
		if err != nil {
			return nil, fmt.Errorf("--cell %.60q must start with the cell's number, as in 0=host1:7400,host2:7400", spec)
		}
		known := slices.ContainsFunc(listed, func(c manifest.Cell) bool { return c.Number == ident.Cell(number) })
		if last := int(first) + manifest.CellsPerEpoch - 1; int(number) > last && !known {
			return nil, fmt.Errorf("--cell %d: this epoch's cells are numbered from %d to %d, since higher numbers are its successors'", number, first, last)
		}
		cells = append(cells, manifest.Cell{Number: ident.Cell(number), Addresses: splitAddresses(list)})
	}
	return cells, nil
}

func splitAddresses(list string) []string {
	return strings.FieldsFunc(list, func(r rune) bool { return r == ',' || unicode.IsSpace(r) })
}

func loadCards(paths []string) (parties, coordinators []manifest.Card, err error) {
	for _, path := range paths {
		card, err := manifest.LoadCard(path)
		switch {
		case err != nil:
			return nil, nil, err
		case card.IsParty():
			parties = append(parties, card)
		default:
			coordinators = append(coordinators, card)
		}
	}
	return parties, coordinators, nil
}

func newManifestAssembleCmd() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "assemble --cell 0=HOST:PORT,... CARD...",
		Short: "Build an unsigned manifest from the cards of all parties and coordinators",
	}
	path, cells := manifestFileFlag(cmd), cellsFlag(cmd)
	threshold := cmd.Flags().Int("threshold", 0, "how many parties sign: over half, and not all (default: the least such number)")
	// RFC 9591 gains a published standard with outside implementations. It is not the default because its cryptography
	// costs nearly twice FROST3's. Choose it where an auditor requires that standard. See journal/binding.md.
	binding := cmd.Flags().String("binding", manifest.DefaultBinding.String(), fmt.Sprintf("%v or %v for Ed25519, or %v for Bitcoin; fixed for good", frost.FROST3, frost.RFC9591, frost.BIP445))
	cmd.RunE = func(cmd *cobra.Command, cards []string) error {
		if len(cards) == 0 || len(*cells) == 0 {
			return fmt.Errorf("give the card files and the parties' addresses: oncesig manifest %s", cmd.Use)
		}
		c := manifest.Contents{Revision: 1, Threshold: *threshold}
		var errs [3]error
		c.Parties, c.Coordinators, errs[0] = loadCards(cards)
		c.Cells, errs[1] = parseCells(*cells, 0, nil)
		c.Binding, errs[2] = frost.ParseBinding(*binding)
		if err := errors.Join(errs[:]...); err != nil {
			return err
		}
		if !cmd.Flags().Changed("threshold") {
			c.Threshold = len(c.Parties)/2 + 1
		}
		m, err := manifest.New(c)
		if err != nil {
			return err
		}
		// Only by that number can later revisions tell which cell has made every key.
		if m.Cells[0].Number != m.FirstCell {
			return fmt.Errorf("a cluster's first cell is number %d; give --cell %[1]d=HOST:PORT,... for it", m.FirstCell)
		}
		return showManifestOnce(cmd, m, m.Create(*path))
	}
	return cmd
}

func newManifestReviseCmd() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revise --out FILE",
		Short: "Draft the next revision, with other cells or coordinators",
		Long: `Draft the next revision, with other cells or coordinators. --cell adds a cell, or
gives an existing one new addresses. As many operators as the threshold must sign the draft.`,
		Args: cobra.NoArgs,
	}
	path, cellSpecs, link := manifestFileFlag(cmd), cellsFlag(cmd), addVisitorLink(cmd)
	out := cmd.Flags().String("out", "", "the new `file` for the draft")
	cards := cmd.Flags().StringArray("add-coordinator", nil, "a coordinator's `card` file; may be repeated")
	oldCoordinators := cmd.Flags().IntSlice("remove-coordinator", nil, "coordinators' `numbers`")
	oldCells := cmd.Flags().IntSlice("remove-cell", nil, "cells' `numbers`")
	retired := cmd.Flags().Bool("retire", false, "in a successor: stop the parties of earlier epochs for good, and make coordinators forget them")
	earlier := cmd.Flags().String("predecessor", "", "in a successor: the `file` of a later revision of the epoch before")
	since := cmd.Flags().StringArray("removed-since", nil, "an older manifest's `file`: list as removed those of its coordinators that have gone; may be repeated")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *out == "" || len(*cellSpecs)+len(*cards)+len(*oldCoordinators)+len(*oldCells)+len(*earlier)+len(*since) == 0 && !*retired {
			return errors.New("give --out, and at least one of --cell, --remove-cell, --add-coordinator, --remove-coordinator, --removed-since, --retire and --predecessor")
		}
		defer link.close()
		fileAlone := func(why string) {
			link.offline = true
			fmt.Fprintf(cmd.ErrOrStderr(), "note: %s, this builds on the file alone; operators cannot sign the draft if the file is out of date\n", why)
		}
		if !link.offline && !link.where.Located() {
			fileAlone("with no --url or ONCESIG_URL")
		}
		history, err := loadLatest(link, *path)
		if errors.Is(err, client.ErrInvalid) && history.Latest().Predecessor != nil {
			fileAlone("since the coordinator does not serve that successor")
			err = nil
		}
		if err != nil {
			return err
		}
		m := history.InForce()
		parties, added, cardsErr := loadCards(*cards)
		cells, cellsErr := parseCells(*cellSpecs, m.FirstCell, m.Cells)
		keptCoordinators, err := withoutNumbers(m.Coordinators, *oldCoordinators, "coordinator", func(c manifest.Card) int { return int(c.Number) })
		keptCells, removeErr := withoutNumbers(m.Cells, *oldCells, "cell", func(c manifest.Cell) int { return int(c.Number) })
		gone, goneErr := goneSince(*since, m)
		if err := errors.Join(cardsErr, cellsErr, err, removeErr, goneErr); err != nil {
			return err
		}
		if len(parties) > 0 {
			return fmt.Errorf("that is the card of %v, and a revision cannot change the parties", &parties[0])
		}
		for _, cell := range cells {
			keptCells = slices.DeleteFunc(keptCells, func(c manifest.Cell) bool { return c.Number == cell.Number })
		}
		predecessor := m.Predecessor
		if *earlier != "" {
			if predecessor, err = laterPredecessor(m, *earlier); err != nil {
				return err
			}
			keptCoordinators = slices.DeleteFunc(keptCoordinators, predecessor.RemovedSince(m.Predecessor))
		}
		ending := m.Ending
		if *retired && ending == "" {
			if ending, err = link.ending(m); err != nil {
				return err
			}
		}
		next, err := m.Revise(func(c *manifest.Contents) {
			c.Predecessor, c.Retired, c.Ending = predecessor, c.Retired || *retired, ending
			c.Coordinators, c.Cells = append(keptCoordinators, added...), append(keptCells, cells...)
			c.Removed = append(c.Removed, gone...)
		})
		if err == nil {
			err = next.Revises(m)
		}
		if err != nil {
			return err
		}
		if *retired && !next.Retires(next.Predecessor) {
			fmt.Fprintln(cmd.ErrOrStderr(), "note: this stops no old party until enough old operators have also signed it with --hand-over-to and --secret")
		}
		return showManifestOnce(cmd, next, next.Create(*out))
	}
	return cmd
}

// laterPredecessor loads a revision to take the place of the one that a successor holds.
func laterPredecessor(m *manifest.Manifest, path string) (*manifest.Manifest, error) {
	later, err := manifest.Load(path)
	switch {
	case err != nil:
		return nil, err
	case m.Predecessor == nil || later.Cluster() != m.Predecessor.Cluster():
		return nil, fmt.Errorf("--predecessor goes with a successor's --manifest, and %s is not of the epoch just before that", path)
	case later.Edition().Compare(m.Predecessor.Edition()) < 0:
		return nil, fmt.Errorf("%s is older than revision %d, which the successor has already", path, m.Predecessor.Revision)
	}
	return later, nil
}

// goneSince finds the coordinators that older manifests have and m lacks. The earliest
// releases did not list what they removed, so that a rival revision could bring it back.
func goneSince(paths []string, m *manifest.Manifest) (gone []ident.Digest, _ error) {
	for _, path := range paths {
		older, err := manifest.Load(path)
		if err != nil {
			return nil, err
		}
		if !m.Descends(older) {
			return nil, fmt.Errorf("%s is of another cluster, or of a later epoch", path)
		}
		gone = append(gone, older.Dropped(m.Coordinators)...)
	}
	return gone, nil
}

func withoutNumbers[T any](list []T, numbers []int, what string, numberOf func(T) int) ([]T, error) {
	for _, number := range numbers {
		if !slices.ContainsFunc(list, func(item T) bool { return numberOf(item) == number }) {
			return nil, fmt.Errorf("the manifest has no %s %d; see `oncesig manifest show`", what, number)
		}
	}
	return slices.DeleteFunc(slices.Clone(list), func(item T) bool { return slices.Contains(numbers, numberOf(item)) }), nil
}

func shortDigest(m *manifest.Manifest) string {
	digest := m.Digest()
	return hex.EncodeToString(digest[:16])
}

// earlierFlag returns a function that loads the revisions that the flag names.
func earlierFlag(cmd *cobra.Command) func() ([]*manifest.Manifest, error) {
	path := cmd.Flags().String("earlier", "", "if not every operator has signed this revision: the `file` of one that all have")
	return func() ([]*manifest.Manifest, error) {
		if *path == "" {
			return nil, nil
		}
		m, err := manifest.Load(*path)
		return []*manifest.Manifest{m}, err
	}
}

func newManifestMergeCmd() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "merge [--cluster ID] COPY...",
		Short: "Gather the signatures from copies that were signed apart",
		Long: `Gather the signatures from copies that were signed apart, into the draft in --manifest.

With --cluster, that file need not exist, and may be a node's own. It is written only if the
copies have all the signatures that they need, are of that cluster, and are no older than it.`,
		Args: cobra.MinimumNArgs(1),
	}
	path, loadEarlier := manifestFileFlag(cmd), earlierFlag(cmd)
	cluster := cmd.Flags().String("cluster", "", "the `ID` that the operators confirmed")
	retired := cmd.Flags().Bool("retired", false, "fail unless it retires the epochs before it")
	cmd.RunE = func(cmd *cobra.Command, copies []string) error {
		if *cluster == "" {
			m, err := manifest.LoadDraft(*path)
			if err == nil {
				err = cmp.Or(mergeInto(m, copies), retiring(m, *retired))
			}
			if err != nil {
				return err
			}
			return showManifestOnce(cmd, m, saveSignatures(m, *path))
		}
		m, err := gather(copies, *cluster, *retired)
		earlier, earlierErr := loadEarlier()
		if err := cmp.Or(err, earlierErr); err != nil {
			return err
		}
		return showManifestOnce(cmd, m, advance(*path, m, m.Founded(earlier...)))
	}
	return cmd
}

func newManifestVerifyCmd() *cobra.Command {
	cmd := &cobra.Command{Use: "verify", Short: "Check that it has the signatures it needs, and print the cluster's ID", Args: cobra.NoArgs}
	path, loadEarlier := manifestFileFlag(cmd), earlierFlag(cmd)
	asJSON := cmd.Flags().Bool("json", false, "print all that a client needs to approve requests")
	want := cmd.Flags().String("cluster", "", "fail unless the cluster has this `ID`")
	retired := cmd.Flags().Bool("retired", false, "fail unless it retires the epochs before it")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		m, err := manifest.Load(*path)
		earlier, earlierErr := loadEarlier()
		if err = cmp.Or(err, earlierErr); err == nil {
			err = m.Founded(earlier...)
		}
		if err == nil && *want != "" {
			err = confirmed(m, *want)
		}
		switch {
		case err != nil:
		case *retired && !m.Retired:
			err = retiring(m, true)
		case *asJSON:
			err = json.NewEncoder(cmd.OutOrStdout()).Encode(m.ForClients())
		default:
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%x\n", m.Cluster().ID)
		}
		return err
	}
	return cmd
}

// names reports whether what a person typed is the ID of m's epoch.
func names(typed string, m *manifest.Manifest) bool {
	var id ident.ClusterID
	return textfile.Hex(typed).Into(id[:], "") == nil && id == m.Cluster().ID
}

func newManifestShowCmd() *cobra.Command {
	cmd := &cobra.Command{Use: "show", Short: "Print a manifest, and who has signed it", Args: cobra.NoArgs}
	path := manifestFileFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		m, err := manifest.LoadDraft(*path)
		return showManifestOnce(cmd, m, err)
	}
	return cmd
}

// showManifestOnce prints m once the step whose outcome is err has succeeded.
func showManifestOnce(cmd *cobra.Command, m *manifest.Manifest, err error) error {
	if err == nil {
		printManifest(cmd.OutOrStdout(), m)
	}
	return err
}

func printManifest(w io.Writer, m *manifest.Manifest) {
	cluster := m.Cluster()
	fmt.Fprintf(w, "cluster    %x\nrevision   %d (digest %s)\nthreshold  %d of %d\nbinding    %v\n",
		cluster.ID, m.Revision, shortDigest(m), m.Threshold, cluster.Parties, m.Binding)
	for _, card := range slices.Concat(m.Parties, m.Coordinators) {
		fingerprint := card.Fingerprint()
		fmt.Fprintf(w, "card       %x %v\n", fingerprint[:16], &card)
	}
	for _, cell := range m.Cells {
		fmt.Fprintf(w, "cell %-5d %s\n", cell.Number, strings.Join(cell.Addresses, " "))
	}
	for _, card := range m.Removed {
		fmt.Fprintf(w, "removed    %x\n", card[:16])
	}
	if old := m.Predecessor; old != nil {
		fmt.Fprintf(w, "epoch      %d, after %x (retired: %t)\n", m.Epoch(), old.Cluster().ID, m.Retired)
	}
	if m.Unfinished {
		fmt.Fprintf(w, "keys from  epoch %d, since the handover to epoch %d never ended\n", m.Source().Epoch(), m.Predecessor.Epoch())
	}
	for i, old := range m.Consenting() {
		fmt.Fprintf(w, "handed by  the operators of parties %v of epoch %d (%d of %d); it needs %d\n",
			m.Consent(i), old.Epoch(), old.Threshold, len(old.Parties), old.Threshold)
	}
	switch missing := cluster.Everyone() &^ m.Signers(); {
	case missing == 0:
		fmt.Fprintln(w, "signed     by every operator")
	case m.Complete() == nil:
		fmt.Fprintf(w, "signed     by the operators of parties %v, which is enough\n", m.Signers())
	default:
		fmt.Fprintf(w, "signed     not yet by the operators of parties %v\n", missing)
	}
}
