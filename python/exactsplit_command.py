"""The platform wheel's `exactsplit` command. It is outside the package, so that it does not import pandas."""

import os
import signal
import sys


def main() -> None:
    for signal_number in (signal.SIGPIPE, signal.SIGXFSZ):  # Python ignores them, and the program would inherit that.
        signal.signal(signal_number, signal.SIG_DFL)
    program = os.path.join(os.path.dirname(__file__), "exactsplit/_program/bin/exactsplit")
    os.execv(program, [program, *sys.argv[1:]])
