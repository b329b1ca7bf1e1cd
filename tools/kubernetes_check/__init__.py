"""Runs the shipped container file's and manifest's commands without a container engine."""
