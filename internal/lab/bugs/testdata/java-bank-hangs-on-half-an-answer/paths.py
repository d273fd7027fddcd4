"""Plain TCP paths to three doors. The first that carries a long answer goes dark for good, as when its machine loses power."""
import asyncio
import os

dark = None


async def serve(door, near_in, near_out):
    far_in, far_out = await asyncio.open_connection("127.0.0.1", DOORS[door])

    async def carry(source, sink, answers):
        global dark
        try:
            while True:
                head = await source.readexactly(5)
                record = head + await source.readexactly(int.from_bytes(head[3:], "big"))
                last = answers and dark is None and len(record) > 4000  # the first 4 KiB of an answer
                if dark != door and not (last and os.environ.get("CONTROL")):
                    sink.write(record)
                if last:
                    dark = door
                    print("dark", door, flush=True)
        except (EOFError, OSError):
            if dark != door:
                sink.close()

    kept.append(near_out)
    await asyncio.gather(carry(near_in, far_out, False), carry(far_in, near_out, True))


async def main():
    for door in range(3):
        kept.append(await asyncio.start_server(lambda r, w, door=door: serve(door, r, w), "127.0.0.1", 27000 + door))
    await asyncio.Event().wait()


DOORS = [7100, 7103, 7106]
kept = []
asyncio.run(main())
