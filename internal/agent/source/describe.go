package source

// DescribeLocation returns the name by which logs and errors refer to location. It holds no secret.
func DescribeLocation(location string) string {
	resolved, _ := resolveLocation(Config{Location: location})
	return resolved.name
}
