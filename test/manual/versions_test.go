package manual_test

import (
	"regexp"
	"testing"
)

func TestThePackagesHaveTheChangelogsLatestVersion(t *testing.T) {
	t.Chdir("../..")
	latest := regexp.MustCompile(`(?m)^## (\S+)`).FindStringSubmatch(prose(t, "CHANGELOG.md"))[1]
	version := regexp.MustCompile(`\bname"? ?[:=] "oncesig",?\s+"?version"? ?[:=] "([^"]*)"`)
	for _, pattern := range []string{"packages/python/pyproject.toml", "packages/typescript/package*.json", "examples/*/package-lock.json"} {
		for _, file := range pages(t, pattern) {
			found := version.FindAllStringSubmatch(prose(t, file), -1)
			if len(found) == 0 {
				t.Errorf("%s gives no version of oncesig", file)
			}
			for _, m := range found {
				if m[1] != latest {
					t.Errorf("%s has version %s, and the changelog begins with %s", file, m[1], latest)
				}
			}
		}
	}
}
