package main

import (
	"fmt"
	"strconv"
	"strings"
	"unicode"
)

var metersByUnit = map[string]float64{
	"": 1, "m": 1, "meter": 1, "meters": 1, "metres": 1, "km": 1000,
	"ft": 0.3048, "feet": 0.3048, "yd": 0.9144, "yards": 0.9144, "mi": 1609.344, "mile": 1609.344, "miles": 1609.344,
}

// parseDistance returns meters.
func parseDistance(text string) (float64, error) {
	text = strings.TrimSpace(text)
	numberText := strings.TrimRightFunc(text, unicode.IsLetter)
	number, err := strconv.ParseFloat(strings.TrimSpace(numberText), 64)
	if meters := number * metersByUnit[strings.ToLower(text[len(numberText):])]; err == nil && meters >= 1 && meters <= 1e6 {
		return meters, nil
	}
	return 0, fmt.Errorf("%q is not a distance from 1 m to 1000 km, such as 300m, 500ft or 0.5mi", text)
}
