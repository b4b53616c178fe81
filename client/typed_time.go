package client

// TypedTime is the time that a typed text, such as "yesterday 14:00", stands for.
type TypedTime struct {
	Time Timestamp `json:"time"`
}
