"""The parts of scripts/measure-disturbances.py."""
