"""The fleet procedure of docs/fleet-procedure.md."""
