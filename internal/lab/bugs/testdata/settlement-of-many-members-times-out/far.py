# Passes port 7000 on to the door, 50 ms late in each direction.
import asyncio


async def carry(reader, writer):
    loop = asyncio.get_running_loop()
    while data := await reader.read(1 << 20):
        loop.call_later(0.05, writer.write, data)
    loop.call_later(0.06, writer.close)


async def serve(reader, writer):
    back, forth = await asyncio.open_connection("127.0.0.1", 7100)
    await asyncio.gather(carry(reader, forth), carry(back, writer), return_exceptions=True)


async def main():
    await (await asyncio.start_server(serve, "127.0.0.1", 7000)).serve_forever()


asyncio.run(main())
