package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// singleValue is a flag value that may be set once. pflag would silently keep the last of several.
type singleValue struct {
	pflag.Value
	flag *pflag.Flag
}

// repeatedFlagError holds a flag's name.
type repeatedFlagError string

func (e repeatedFlagError) Error() string {
	return fmt.Sprintf("--%s is given more than once, but takes one value", string(e))
}

func (v singleValue) Set(text string) error {
	if v.flag.Changed {
		return repeatedFlagError(v.flag.Name)
	}
	return v.Value.Set(text)
}

// refuseRepeatedFlags applies singleValue to every flag under command that takes a value and is no list.
func refuseRepeatedFlags(command *cobra.Command) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if _, isList := flag.Value.(pflag.SliceValue); !isList && flag.NoOptDefVal == "" {
			flag.Value = singleValue{flag.Value, flag}
		}
	})
	command.SetFlagErrorFunc(func(_ *cobra.Command, err error) error {
		if repeated, ok := errors.AsType[repeatedFlagError](err); ok {
			return repeated // pflag's message adds the value, which may be a URL with a password.
		}
		return err
	})
	for _, subcommand := range command.Commands() {
		refuseRepeatedFlags(subcommand)
	}
}
