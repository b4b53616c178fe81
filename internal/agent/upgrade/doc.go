// Package upgrade replaces the agent's executable by a signed release from the cluster, and takes the previous one back if the new
// one does not stream.
//
// The executable that the service starts, which is the package's, never changes. It is the launcher: it runs the agent itself, or
// else the newest downloaded release as its child, whose trial it judges. Whichever process runs the agent also runs an
// Upgrader, which downloads an offered release and ends the agent for its trial.
//
// A launcher runs releases that are years newer than itself. The state file, the lines on the pipe between the two, the exit
// code exitCodeSwitch and the output of DescribeCommand may therefore only gain fields.
//
// The package imports release, media and wait. The launcher writes the state file during a trial and between two runs
// of the agent, and the Upgrader at all other times.
package upgrade
