package safety

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// walk parses every file under root that is not a test.
func walk(t *testing.T, root string, visit func(path string, file *ast.File, lines int)) {
	t.Helper()
	files := token.NewFileSet()
	err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
		if err == nil {
			visit(filepath.ToSlash(path), file, files.File(file.Pos()).LineCount())
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestTheCoreIsSmallAndHasNoClockDiskOrNetwork(t *testing.T) {
	allowed := strings.Fields(`crypto/ecdh crypto/hmac crypto/rand crypto/sha256 encoding/binary errors fmt hash log/slog math slices sort sync
		crypto/curve crypto/frost crypto/seal base/codec base/ident protocol/wire safety/unprotected`)
	total := 0
	walk(t, ".", func(path string, file *ast.File, lines int) {
		total += lines
		for _, spec := range file.Imports {
			if name := strings.TrimPrefix(strings.Trim(spec.Path.Value, `"`), "keelway.example/oncesig/internal/"); !slices.Contains(allowed, name) {
				t.Errorf("%s imports %s", path, name)
			}
		}
	})
	if total == 0 || total > 1500 {
		t.Errorf("the core has %d lines", total)
	}
}

// Go cannot export a name to some packages only, so this test does.
func TestNothingInTheProductGoesRoundTheCore(t *testing.T) {
	barred := []string{"frost.NewNonces", "frost.Nonces", "frost.Nonce", "safety.Clone", "safety.NewChannels", "safety.NewSeats", "frost.NewBond"}
	exempt := []string{"internal/safety/", "internal/testing/", "cmd/oncesig-unprotected/"}
	// These check a share against its commitments, read it from a sealed record, or stand in for both.
	bonders := []string{"../../internal/crypto/dkg/transcript.go", "../../internal/keys/store/files.go", "../../internal/party/check/checktest/checktest.go"}
	for _, root := range []string{"../../internal", "../../cmd", "../../client"} {
		walk(t, root, func(path string, file *ast.File, _ int) {
			if slices.ContainsFunc(exempt, func(dir string) bool { return strings.HasPrefix(path, "../../"+dir) }) {
				return
			}
			for node := range ast.Preorder(file) {
				if selector, ok := node.(*ast.SelectorExpr); ok {
					if pkg, ok := selector.X.(*ast.Ident); ok && slices.Contains(barred, pkg.Name+"."+selector.Sel.Name) &&
						(selector.Sel.Name != "NewBond" || !slices.Contains(bonders, path)) {
						t.Errorf("%s uses %s.%s", path, pkg.Name, selector.Sel.Name)
					}
				}
			}
		})
	}
}
