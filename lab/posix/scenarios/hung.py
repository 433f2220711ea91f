"""This never ends. It is here to test the harness, which must give up on it and leave nothing behind."""

from scenario import *


@scenario
def a_program_waits_for_a_page_from_a_node_that_never_answers(a, b, *_):
    def wait():
        os.setsid()
        sent(file, 0)

    (a / "f").write_bytes(b"x" * 10_000)
    file = opened(b / "f", "rb")
    fault("pause", 1)
    finish(start(wait))


main()
