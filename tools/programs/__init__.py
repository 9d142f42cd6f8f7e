"""The jobs of tools/compare_programs.py."""
