package config

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// EnvironmentPrefix starts the name of every variable that overrides a setting.
const EnvironmentPrefix = "FIELDCAM_NODE_"

const maxFileBytes = 64 << 10

// Load reads the file at path and applies the process's environment.
func Load(path string) (Node, error) {
	text, err := readText(path)
	if err != nil {
		return Node{}, err
	}
	return Parse(path, text, os.Environ())
}

func readText(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", fmt.Errorf("read configuration: %w", err)
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), maxFileBytes+1))
	if err != nil {
		return "", fmt.Errorf("read configuration: %w", err)
	}
	return string(text), nil
}

// Parse decodes text, applies environment (in the form of os.Environ), derives the defaults and
// validates the result. The error has one line for each problem, which starts with its location.
func Parse(fileName, text string, environment []string) (Node, error) {
	node := NewDefault()
	d := &decoder{fileName: fileName, locations: map[string]string{}}
	root := reflect.ValueOf(&node).Elem()
	d.decodeFile(text, root)
	d.applyEnvironment(environment, root)
	if len(d.problems) == 0 {
		node.deriveDefaults()
		d.validate(&node)
	}
	if len(d.problems) > 0 {
		return Node{}, errors.Join(d.problems...)
	}
	return node, nil
}

// NewLogger returns a logger with the configured level and format.
func (l Log) NewLogger(output io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: logLevels[l.Level]}
	if l.Format == "json" {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}

var logLevels = map[string]slog.Level{"debug": slog.LevelDebug, "info": slog.LevelInfo, "warn": slog.LevelWarn, "error": slog.LevelError}

// decoder collects the problems of one configuration.
type decoder struct {
	fileName string
	root     reflect.Value
	// locations maps a setting's path to the file and line, or the variable, that set it.
	locations map[string]string
	problems  []error
}

// reportProblem records a problem at the location of the setting, or of the nearest section around it.
func (d *decoder) reportProblem(path, format string, arguments ...any) {
	location := d.fileName
	for prefix := path; prefix != ""; prefix = prefix[:max(0, strings.LastIndexAny(prefix, ".["))] {
		if known, ok := d.locations[prefix]; ok {
			location = known
			break
		}
	}
	d.problems = append(d.problems, fmt.Errorf("%s: %s: %s", location, path, fmt.Sprintf(format, arguments...)))
}

func (d *decoder) applyEnvironment(environment []string, root reflect.Value) {
	settings := map[string]reflect.Value{}
	collectSettings("", root, settings)
	paths := map[string]string{}
	for path := range settings {
		paths[EnvironmentPrefix+strings.ToUpper(strings.ReplaceAll(path, ".", "_"))] = path
	}
	for _, variable := range environment {
		name, text, _ := strings.Cut(variable, "=")
		if !strings.HasPrefix(name, EnvironmentPrefix) {
			continue
		}
		path, ok := paths[name]
		if !ok {
			d.problems = append(d.problems, fmt.Errorf("environment variable %s names no setting; the nearest is %s",
				name, findNearest(name, slices.Sorted(maps.Keys(paths)))))
			continue
		}
		d.locations[path] = "environment variable " + name
		if slices.Contains(fileOnlySettings, path) {
			d.reportProblem(path, "can be set only in the file")
			continue
		}
		d.assignText(path, text, settings[path])
	}
}

// collectSettings adds every setting under section to settings, by path.
func collectSettings(path string, section reflect.Value, settings map[string]reflect.Value) {
	for name, field := range listFields(section) {
		if field.Kind() == reflect.Struct {
			collectSettings(joinPath(path, name), field, settings)
		} else {
			settings[joinPath(path, name)] = field
		}
	}
}

func listFields(section reflect.Value) map[string]reflect.Value {
	fields := map[string]reflect.Value{}
	for field, value := range section.Fields() {
		fields[field.Tag.Get("yaml")] = value
	}
	return fields
}

func joinPath(section, name string) string { return strings.TrimPrefix(section+"."+name, ".") }

// findNearest returns the candidate that shares the largest part of its letter pairs with name.
func findNearest(name string, candidates []string) string {
	nearest, bestScore := "", -1.0
	for _, candidate := range candidates {
		if score := computeSimilarity(name, candidate); score > bestScore {
			nearest, bestScore = candidate, score
		}
	}
	return nearest
}

// computeSimilarity returns 0 for names that share no letter pair, and nearly 0.5 for equal ones.
func computeSimilarity(name, candidate string) float64 {
	sharedCount := 0
	for index := 0; index+2 <= len(name); index++ {
		if strings.Contains(candidate, name[index:index+2]) {
			sharedCount++
		}
	}
	return float64(sharedCount) / float64(len(name)+len(candidate))
}
