package policy

import (
	"fmt"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/secret"
)

// Carry returns the rules that an operator of a successor starts with: what like
// allows, if t of the old operators do. An operator whose policy is not given
// counts as denying, since a revocation may have rested on it (rule 16).
func Carry(old ident.Cluster, like *Signed, others ...*Signed) (Rules, error) {
	latest := map[ident.Party]*Signed{like.party: like}
	for _, s := range others {
		if known := latest[s.party]; known == nil || known.version < s.version {
			latest[s.party] = s
		}
	}
	if len(latest) < old.Threshold {
		return Rules{}, fmt.Errorf("give the policies of at least %d old operators, not %d, so that no revocation is undone", old.Threshold, len(latest))
	}
	rules := Rules{Disabled: slices.Clone(like.rules.Disabled)}
	entries, disablers := map[secret.ClientKey][]Client{}, map[ident.Key]int{}
	for _, s := range latest {
		for _, c := range s.rules.Clients {
			entries[c.Key] = append(entries[c.Key], c)
		}
		for _, key := range s.rules.Disabled {
			if disablers[key]++; len(latest)-disablers[key] < old.Threshold {
				rules.Disabled = append(rules.Disabled, key)
			}
		}
	}
	for _, c := range like.rules.Clients {
		if all := entries[c.Key]; len(all) >= old.Threshold {
			c.Use = agreed(c, all, old.Threshold, func(c Client) []string { return c.Use })
			c.Create = agreed(c, all, old.Threshold, func(c Client) []string { return c.Create })
			rules.Clients = append(rules.Clients, c)
		}
	}
	return rules.canonical(), nil
}

// agreed lists the groups that own has, and at least t of all.
func agreed(own Client, all []Client, t int, list func(Client) []string) (kept []string) {
	stands := func(group string) bool {
		holders := 0
		for _, c := range all {
			if newGroups(list(c)).has(group) {
				holders++
			}
		}
		return holders >= t
	}
	named := slices.Clone(list(own))
	if slices.Contains(named, AnyGroup) && !stands(AnyGroup) {
		for _, c := range all {
			named = append(named, list(c)...)
		}
	}
	return slices.DeleteFunc(named, func(group string) bool { return !stands(group) })
}
