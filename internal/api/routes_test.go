package api

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	// localNamePattern matches a function of this package, or a method of Server, call or queryParser.
	localNamePattern = regexp.MustCompile(`^(?:(?:s|c|q|query|c\.query|c\.server)\.)?(\w+)$`)
	// queryReaderPattern matches the expressions whose first one-word string operand names a query parameter.
	queryReaderPattern = regexp.MustCompile(`^(readParameter|readChoice|(q|query|c\.query)\.(read\w+|values(\.Has|\.Get)?))$`)
)

// packageSource holds the declarations of this package by name.
type packageSource struct {
	functions map[string][]*ast.FuncDecl
	constants map[string]string
}

func TestEveryRouteAcceptsTheQueryParametersThatItsHandlerReads(t *testing.T) {
	source := parsePackageSource(t)
	definitions := map[string]ast.Node{}
	for node := range ast.Preorder(source.functions["listRoutes"][0]) {
		if literal, isLiteral := node.(*ast.CompositeLit); isLiteral && literal.Type == nil {
			definitions[source.evaluateString(literal.Elts[0])] = literal
		}
	}
	for _, route := range new(Server).listRoutes() {
		// A redirect accepts any parameter. A download link's handler reads those of its target, and package pprof reads its own.
		if route.isRedirect || route.pattern == "POST "+downloadLinksPath || strings.Contains(route.pattern, "/pprof/") {
			continue
		}
		// A selection of agents runs the camera list with a query of its own, which is from the request's body.
		names := source.listReadParameters(definitions[route.pattern], map[string]bool{"fetchCameraList": true})
		assert.Subset(t, route.parameters, names, route.pattern)
		assert.Equal(t, len(route.parameters) > 0, len(names) > 0, "whether the handler of %s reads any parameter", route.pattern)
	}
}

func parsePackageSource(t *testing.T) packageSource {
	paths, err := filepath.Glob("*.go")
	require.NoError(t, err)
	source := packageSource{functions: map[string][]*ast.FuncDecl{}, constants: map[string]string{}}
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		require.NoError(t, err)
		for node := range ast.Preorder(file) {
			switch declaration := node.(type) {
			case *ast.FuncDecl:
				source.functions[declaration.Name.Name] = append(source.functions[declaration.Name.Name], declaration)
			case *ast.ValueSpec:
				for index, value := range declaration.Values {
					source.constants[declaration.Names[index].Name] = source.evaluateString(value)
				}
			}
		}
	}
	return source
}

// evaluateString returns "" unless expression is a constant string.
func (s packageSource) evaluateString(expression ast.Expr) (text string) {
	switch expression := expression.(type) {
	case *ast.BasicLit:
		text, _ = strconv.Unquote(expression.Value)
	case *ast.Ident:
		text = s.constants[expression.Name]
	case *ast.BinaryExpr:
		text = s.evaluateString(expression.X) + s.evaluateString(expression.Y)
	}
	return text
}

// listReadParameters returns the query parameters that root and the functions that it refers to read.
func (s packageSource) listReadParameters(root ast.Node, visited map[string]bool) (names []string) {
	ast.Inspect(root, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.CallExpr:
			names = s.appendParameterName(names, node.Fun, node.Args...)
		case *ast.IndexExpr:
			names = s.appendParameterName(names, node.X, node.Index)
		case *ast.Ident, *ast.SelectorExpr:
			match := localNamePattern.FindStringSubmatch(types.ExprString(node.(ast.Expr)))
			if match != nil && !visited[match[1]] {
				visited[match[1]] = true
				for _, function := range s.functions[match[1]] {
					names = append(names, s.listReadParameters(function.Body, visited)...)
				}
			}
		}
		return true
	})
	return names
}

func (s packageSource) appendParameterName(names []string, reader ast.Expr, operands ...ast.Expr) []string {
	if queryReaderPattern.MatchString(types.ExprString(reader)) {
		for _, operand := range operands {
			if name := s.evaluateString(operand); name != "" && !strings.Contains(name, " ") {
				return append(names, name)
			}
		}
	}
	return names
}

func TestEveryRouteThatChangesControlStateGuardsItsCommits(t *testing.T) {
	var unguarded []string
	for _, route := range new(Server).listRoutes() {
		if route.action != "" {
			assert.Contains(t, auditActionLabels, route.action)
			assert.Contains(t, keysByAction, route.action)
		} else if !strings.HasPrefix(route.pattern, "GET ") && !strings.Contains(route.pattern, "/gateway/") { // Its caller is no account.
			unguarded = append(unguarded, strings.Replace(route.pattern, "/api/v1", "", 1))
		}
	}
	// These work without a quorum.
	assert.ElementsMatch(t, []string{
		"POST /cameras/{id}/snapshots", "POST /cameras/{id}/whep", "PATCH /whep-sessions/{session}", "DELETE /whep-sessions/{session}",
		"POST /session", "POST /guest-session", "DELETE /session", "POST /session/extension", "POST /sign-in-links", "POST /download-links",
		"DELETE /cameras/{id}/replay-view", "POST /cameras/{id}/events", "POST /cameras/{id}/events/{event}/acknowledge",
		"POST /webhooks/{webhook}/test", "POST /agents/reports",
	}, unguarded)
}
