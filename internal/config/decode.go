package config

import (
	"encoding"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/lexer"
	"github.com/goccy/go-yaml/parser"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/timetext"
)

// maxTokenCount bounds the nesting depth, in which the parser's memory use is quadratic.
const maxTokenCount = 8192

// minSimilarity separates a misspelled name from another word.
const minSimilarity = 0.12

// decodeFile walks the syntax tree, because yaml.Unmarshal stops at the first problem and keeps no
// line numbers for validation.
func (d *decoder) decodeFile(text string, root reflect.Value) {
	if len(text) > maxFileBytes {
		d.problems = append(d.problems, fmt.Errorf("%s: the file is larger than the limit of %d bytes", d.fileName, maxFileBytes))
		return
	}
	d.root = root
	tokens := lexer.Tokenize(strings.ReplaceAll(text, "\r\n", "\n"))
	if len(tokens) > maxTokenCount {
		d.problems = append(d.problems, fmt.Errorf("%s: the file has more than the limit of %d YAML tokens", d.fileName, maxTokenCount))
		return
	}
	file, err := parser.Parse(tokens, 0)
	if syntaxError, ok := errors.AsType[yaml.Error](err); ok && syntaxError.GetToken() != nil {
		message, _, _ := strings.Cut(syntaxError.GetMessage(), `: "`) // The quoted value may be a secret.
		err = fmt.Errorf("%d: %s; write each setting once, as `name: value`, and indent with spaces",
			syntaxError.GetToken().Position.Line, message)
	}
	if err != nil {
		d.problems = append(d.problems, fmt.Errorf("%s:%w", d.fileName, err))
		return
	}
	for _, document := range file.Docs {
		switch body := document.Body.(type) {
		case nil, *ast.NullNode, *ast.DirectiveNode:
		case *ast.MappingNode:
			d.decodeSection("", body, root)
		default:
			d.problems = append(d.problems, fmt.Errorf("%s: expected a setting; write `name: value`, with a space after the colon",
				d.locateNode(body)))
		}
	}
}

func (d *decoder) locateNode(node ast.Node) string {
	return fmt.Sprintf("%s:%d", d.fileName, node.GetToken().Position.Line)
}

func (d *decoder) decodeSection(sectionPath string, mapping *ast.MappingNode, section reflect.Value) {
	fields := listFields(section)
	for _, pair := range mapping.Values {
		name := pair.Key.GetToken().Value
		path := joinPath(sectionPath, name)
		previous, repeated := d.locations[path]
		d.locations[path] = d.locateNode(pair.Key)
		field, known := fields[name]
		switch {
		case repeated:
			d.reportProblem(path, "already set at %s; remove one of the two", previous)
		case known:
			d.decodeValue(path, pair.Value, field)
		default:
			d.reportProblem(path, "unknown setting; %s", d.suggestSetting(sectionPath, name, fields))
		}
	}
}

// suggestSetting says how to correct a name that is not among the fields of its section.
func (d *decoder) suggestSetting(sectionPath, name string, fields map[string]reflect.Value) string {
	settings := map[string]reflect.Value{}
	collectSettings("", d.root, settings)
	if _, ok := settings[name]; ok && !strings.Contains(name, ".") {
		return "it belongs at the top level, without indentation"
	}
	var sections []string
	for _, path := range slices.Sorted(maps.Keys(settings)) {
		section, leaf, _ := strings.Cut(path, ".")
		if path == name {
			return fmt.Sprintf("write `%s:` and indent `%s:` under it", section, leaf)
		}
		if leaf == name {
			sections = append(sections, "`"+section+":`")
		}
		if sectionPath == "" && hasItemSetting(settings[path].Type(), name) {
			sections = append(sections, "an item of `"+path+":`")
		}
	}
	if len(sections) > 0 {
		return "indent it under " + strings.Join(sections, " or ")
	}
	name = strings.ToLower(name)
	candidates := slices.Sorted(maps.Keys(fields))
	if nearest := findNearest(name, candidates); computeSimilarity(name, nearest) >= minSimilarity {
		return fmt.Sprintf("the nearest is %q", nearest)
	}
	return "expected one of " + strings.Join(candidates, ", ")
}

// hasItemSetting reports whether list is a list of sections that have the setting name.
func hasItemSetting(list reflect.Type, name string) bool {
	return list.Kind() == reflect.Slice && list.Elem().Kind() == reflect.Struct && listFields(reflect.Zero(list.Elem()))[name].IsValid()
}

func (d *decoder) decodeValue(path string, node ast.Node, target reflect.Value) {
	switch node := node.(type) {
	case *ast.NullNode: // A name with no value keeps its default.
	case *ast.MappingNode:
		if target.Kind() != reflect.Struct {
			d.reportProblem(path, "expected %s, not nested settings; check the indentation", describeType(target.Type()))
			return
		}
		d.decodeSection(path, node, target)
	case *ast.SequenceNode:
		if target.Kind() != reflect.Slice {
			d.reportProblem(path, "expected %s, not a list", describeType(target.Type()))
			return
		}
		target.Set(reflect.MakeSlice(target.Type(), len(node.Values), len(node.Values)))
		for index, item := range node.Values {
			itemPath := fmt.Sprintf("%s[%d]", path, index)
			d.locations[itemPath] = d.locateNode(item)
			d.decodeValue(itemPath, item, target.Index(index))
		}
	case *ast.LiteralNode:
		d.assignText(path, node.Value.Value, target)
	case *ast.AnchorNode, *ast.AliasNode, *ast.TagNode:
		d.reportProblem(path, "anchors, aliases and tags are not supported; put a value that starts with &, * or ! in quotes")
	default:
		d.assignText(path, node.GetToken().Value, target)
	}
}

var booleans = map[string]bool{"true": true, "yes": true, "on": true, "1": true, "false": false, "no": false, "off": false, "0": false}

// assignText parses a scalar from the file or the environment into target.
func (d *decoder) assignText(path, text string, target reflect.Value) {
	text = strings.TrimSpace(text)
	var err error
	valid := true
	switch pointer := target.Addr().Interface().(type) {
	case encoding.TextUnmarshaler:
		err = pointer.UnmarshalText([]byte(text))
	case *string:
		*pointer = text
	case *bool:
		*pointer, valid = booleans[strings.ToLower(text)]
	case *int:
		*pointer, err = strconv.Atoi(text)
	case *float64:
		*pointer, err = strconv.ParseFloat(text, 64)
	case *time.Duration:
		if *pointer = 0; text != "0" {
			*pointer, err = timetext.ParseDuration(text)
		}
	case *[]string:
		*pointer = nil
		for item := range strings.SplitSeq(text, ",") {
			if item = strings.TrimSpace(item); item != "" {
				*pointer = append(*pointer, item)
			}
		}
	default: // The text may be a misplaced stream key, or a URL with a password.
		d.reportProblem(path, "expected %s, not one value", describeType(target.Type()))
		return
	}
	if err != nil || !valid {
		d.reportProblem(path, "expected %s, not %q", describeType(target.Type()), text)
	}
}

func describeType(target reflect.Type) string {
	if target == reflect.TypeFor[time.Duration]() {
		return "a duration with a unit, such as 30s, 5m, 16h or 3d"
	}
	if target == reflect.TypeFor[ByteSize]() {
		return byteSizeForm
	}
	if target == reflect.TypeFor[DSCP]() {
		return dscpForm
	}
	if target == reflect.TypeFor[media.SourceDelay]() {
		return media.SourceDelayForm
	}
	switch target.Kind() {
	case reflect.Bool:
		return "true or false"
	case reflect.Int:
		return "a whole number with no unit"
	case reflect.Float64:
		return "a number with no unit"
	case reflect.Slice:
		return "a list, with each item after `- `"
	case reflect.Struct:
		return "settings indented on the following lines"
	default:
		return "one value"
	}
}
