package api

import (
	"cmp"
	"flag"
	"net/http"
	"os"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/goccy/go-yaml"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/directory"
	"example.com/fieldcam/internal/health"
	"example.com/fieldcam/internal/media"
)

const documentPath = "../../docs/openapi.yaml"

var (
	shouldUpdate         = flag.Bool("update", false, "rewrite the parts of docs/openapi.yaml that follow from the routes")
	pathParameterPattern = regexp.MustCompile(`\{(\w+)\}`)
	scalarSchemas        = map[reflect.Type]object{
		reflect.TypeFor[[]byte]():                  {"type": "string", "format": "byte"},
		reflect.TypeFor[client.Timestamp]():        {"type": "string", "format": "date-time"},
		reflect.TypeFor[client.CameraState]():      {"type": "string", "enum": directory.CameraStates},
		reflect.TypeFor[client.AlarmKind]():        {"type": "string", "enum": health.AlarmKinds},
		reflect.TypeFor[client.WebhookEventType](): {"type": "string", "enum": client.ListWebhookEventTypes()},
		reflect.TypeFor[client.Track]():            {"type": "string", "enum": listTrackNames()},
		reflect.TypeFor[client.Role]():             {"type": "string", "enum": []any{viewer, dispatcher, supervisor, administrator}},
	}
)

type object = map[string]any

type openAPIDocument struct {
	OpenAPI    string                       `yaml:"openapi"`
	Info       object                       `yaml:"info"`
	Security   []object                     `yaml:"security"`
	Paths      map[string]map[string]object `yaml:"paths"`
	Components map[string]object            `yaml:"components"`
}

// The summaries and the parameter descriptions are written in the document. Everything else in it
// is derived here from the route table and the Go types.
func TestOpenAPIDocumentMatchesRoutes(t *testing.T) {
	text, err := os.ReadFile(documentPath)
	require.NoError(t, err)
	var document openAPIDocument
	require.NoError(t, yaml.Unmarshal(text, &document))
	writtenPaths, writtenParameters := document.Paths, document.Components["parameters"]
	document.Paths, document.Components["parameters"], document.Components["schemas"] = map[string]map[string]object{}, object{}, object{}
	document.describeType(reflect.TypeFor[apierror.Error]())

	for _, route := range new(Server).listRoutes() {
		method, path, _ := strings.Cut(route.pattern, " ")
		method = strings.ToLower(method)
		written := writtenPaths[path][method]
		require.NotEmpty(t, written["summary"], "%s has no summary in %s", route.pattern, documentPath)
		operation := document.describeOperation(route, written)
		var references []object
		for _, key := range listParameterKeys(route) {
			require.Contains(t, writtenParameters, key, "a parameter of %s is not described", route.pattern)
			document.Components["parameters"][key] = writtenParameters[key]
			references = append(references, object{"$ref": "#/components/parameters/" + key})
			operation["parameters"] = references
		}
		if document.Paths[path] == nil {
			document.Paths[path] = map[string]object{}
		}
		document.Paths[path][method] = operation
	}

	expected, err := yaml.MarshalWithOptions(document, yaml.IndentSequence(true))
	require.NoError(t, err)
	if *shouldUpdate {
		require.NoError(t, os.WriteFile(documentPath, expected, 0o644))
		return
	}
	require.Equal(t, string(expected), string(text), "run: go test ./internal/api -run OpenAPI -update")
}

func listTrackNames() (names []string) {
	for track := range media.Track(media.TrackCount) {
		names = append(names, track.String())
	}
	return names
}

func listParameterKeys(route route) (keys []string) {
	for _, match := range pathParameterPattern.FindAllStringSubmatch(route.pattern, -1) {
		keys = append(keys, "path."+match[1])
	}
	for _, name := range route.parameters {
		keys = append(keys, "query."+name)
	}
	return keys
}

func (d openAPIDocument) describeOperation(route route, written object) object {
	status, response := strconv.Itoa(cmp.Or(route.status, http.StatusOK)), object{"description": "Success."}
	switch {
	case route.isRedirect:
		status = "303"
	case route.responseType == reflect.TypeFor[noContent]():
		status = "204"
	case route.responseType != nil:
		response["content"] = object{jsonContentType: object{"schema": d.describeType(route.responseType)}}
	case route.contentType == "":
		status = "101"
	default:
		response["content"] = object{route.contentType: object{}}
	}
	operation := object{
		"summary": written["summary"],
		"responses": object{status: response,
			"default": object{"$ref": "#/components/responses/Error"}},
	}
	if route.role == anonymous {
		operation["security"] = []object{}
	} else {
		operation["x-role"] = route.role
	}
	if route.requestType != nil {
		operation["requestBody"] = object{
			"required": true,
			"content":  object{jsonContentType: object{"schema": d.describeType(route.requestType)}},
		}
	} else if rawBody := written["requestBody"]; rawBody != nil {
		operation["requestBody"] = rawBody
	}
	return operation
}

func (d openAPIDocument) describeType(goType reflect.Type) object {
	if schema, isKnown := scalarSchemas[goType]; isKnown {
		return schema
	}
	switch goType.Kind() {
	case reflect.Pointer:
		return d.describeType(goType.Elem())
	case reflect.Slice, reflect.Array:
		return object{"type": "array", "items": d.describeType(goType.Elem())}
	case reflect.Map:
		return object{"type": "object", "additionalProperties": d.describeType(goType.Elem())}
	case reflect.Struct:
		d.Components["schemas"][goType.Name()] = d.describeStruct(goType)
		return object{"$ref": "#/components/schemas/" + goType.Name()}
	case reflect.String:
		return object{"type": "string"}
	case reflect.Bool:
		return object{"type": "boolean"}
	case reflect.Float32, reflect.Float64:
		return object{"type": "number"}
	default:
		return object{"type": "integer"}
	}
}

func (d openAPIDocument) describeStruct(goType reflect.Type) object {
	properties := object{}
	schema := object{"type": "object", "properties": properties}
	var required []string
	for _, field := range reflect.VisibleFields(goType) {
		if field.Anonymous {
			continue
		}
		name, options, _ := strings.Cut(field.Tag.Get("json"), ",")
		properties[name] = d.describeType(field.Type)
		if !strings.Contains(options, "omit") {
			required = append(required, name)
			schema["required"] = required
		}
	}
	return schema
}
