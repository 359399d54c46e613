// Package manual reads the manual, for the tests that follow it or check it.
package manual

import (
	"fmt"
	"os"
	"regexp"
	"strings"
)

var (
	heading     = regexp.MustCompile(`^(#+) (.+)`)
	punctuation = regexp.MustCompile(`[^\pL\pN_ -]`)
)

// Read returns what a citation names: a whole page, or with "PAGE#ANCHOR" one section and those below it.
func Read(citation string) (string, error) {
	path, anchor, _ := strings.Cut(citation, "#")
	page, err := os.ReadFile(path)
	if err != nil || anchor == "" {
		return string(page), err
	}
	var section strings.Builder
	fenced, depth, found := false, 0, 0
	for line := range strings.Lines(string(page)) {
		fenced = fenced != strings.HasPrefix(strings.TrimSpace(line), "```")
		if h := heading.FindStringSubmatch(line); h != nil && !fenced {
			if anchor == strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(h[2]), ""), " ", "-") {
				depth = len(h[1])
				found++
			} else if len(h[1]) <= depth {
				depth = 0
			}
		}
		if depth > 0 {
			section.WriteString(line)
		}
	}
	if found != 1 {
		return "", fmt.Errorf("%s has %d headings #%s", path, found, anchor)
	}
	return section.String(), nil
}
