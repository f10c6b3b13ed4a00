# Python's `AsyncClient.send` could wait for ever

**Found** on 2027-01-07 by a model that tested the clients, and had written none of the code.

**How it showed.** It never returned on a loop whose thread outlived the main thread, or when it was called while `asyncio.run` cancelled its tasks.

**Cause.** A task collected the replies through a thread pool. The pool takes no work once the main thread has ended, and a cancelled collector lost replies or was never replaced.

**Fix.** The compiled module writes to a socket for each reply, and the loop itself watches that. There is no task or thread left to fail.

**Cost.** A reply costs one more system call. The loop must support `add_reader`, as all on Linux do.

**Test.** `test_an_asyncio_call_ends_while_the_program_does` in `clients/python/tests/test_client.py`.
