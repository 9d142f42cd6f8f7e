"""The parts of profile_night.py."""
