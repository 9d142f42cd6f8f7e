"""Clusters on emulated hard disks, for measure_hard_disks.py."""
