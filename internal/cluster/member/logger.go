package member

import (
	"context"
	"log/slog"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// slogCore passes etcd's log to slog. etcd warns several times a second while a peer is down and
// logs routine refusals as errors, so those levels are debug output.
type slogCore struct {
	logger *slog.Logger
}

func newEtcdLogger(logger *slog.Logger, hook fatalHook) *zap.Logger {
	return zap.New(slogCore{logger.With("library", "etcd")}, zap.WithFatalHook(hook), zap.WithPanicHook(hook))
}

func convertLevel(level zapcore.Level) slog.Level {
	if level > zapcore.ErrorLevel {
		return slog.LevelError
	}
	return slog.LevelDebug
}

func convertFields(fields []zapcore.Field) []any {
	encoder := zapcore.NewMapObjectEncoder()
	for _, field := range fields {
		field.AddTo(encoder)
	}
	attributes := make([]any, 0, len(fields))
	for key, value := range encoder.Fields {
		attributes = append(attributes, slog.Any(key, value))
	}
	return attributes
}

func (c slogCore) Enabled(level zapcore.Level) bool {
	return level >= zapcore.InfoLevel && c.logger.Enabled(context.Background(), convertLevel(level))
}

func (c slogCore) With(fields []zapcore.Field) zapcore.Core {
	return slogCore{c.logger.With(convertFields(fields)...)}
}

func (c slogCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if c.Enabled(entry.Level) {
		return checked.AddCore(entry, c)
	}
	return checked
}

func (c slogCore) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	c.logger.Log(context.Background(), convertLevel(entry.Level), entry.Message, convertFields(fields)...)
	return nil
}

func (slogCore) Sync() error { return nil }
