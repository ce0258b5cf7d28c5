"""The gateway's `Connection: close` makes Jetty drop a response's chunks, so a cut-off one looks whole.

It needs a JDK and Debian's libjetty9-java.
"""

import json
from pathlib import Path

from faults.kit import gateways, web_servers
from faults.kit.gateways import as_driver, connect, python_with
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, Process, run

JARS = "jetty9-server", "jetty9-http", "jetty9-io", "jetty9-util", "servlet-api"
JAVA = """
import javax.servlet.http.*;
import org.eclipse.jetty.server.*;

public class Stops extends org.eclipse.jetty.server.handler.AbstractHandler {
    public void handle(String target, Request base, HttpServletRequest request, HttpServletResponse response) throws java.io.IOException {
        base.setHandled(true);
        request.getInputStream().readAllBytes();
        for (int stop = 1; stop <= 4; stop++) {
            if (stop == 3 && target.equals("/fails")) throw new IllegalStateException("the database has gone");
            response.getOutputStream().print("stop " + stop + ";");
            response.flushBuffer();
        }
    }

    public static void main(String[] words) throws Exception {
        Server server = new Server(new java.net.InetSocketAddress("127.0.0.1", 8081));
        server.setHandler(new Stops());
        server.start();
    }
}
"""


@case()
def cut_off_answer_to_a_post_looks_whole(control: bool) -> None:
    """The handler throws after two of a route's four stops. In the control the request has no body."""
    Path("Stops.java").write_text(JAVA)
    jars = ":".join(f"/usr/share/java/{it}.jar" for it in JARS)
    Process("jetty", "java", "-cp", jars, "Stops.java")
    service = web_servers.once_it_listens(8081)
    settings = (
        f'services.api="http://{service}?identity=plain"',
        f'http3.to="{service}"',
        "http3.identity=plain",
    )
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, settings)
    connect(fleet, 8000, *as_driver(fleet, "ann"))
    program = Path(gateways.__file__).with_name("http3_client.py")
    client = Process("http3", python_with("aioquic"), program, PUBLIC, fleet.ca)
    need(client.line(60), "the HTTP/3 client has no session")
    body = "" if control else "van=7"

    def whole_answer(port: int | None, path: str) -> str | None:
        if port:
            url = f"http://127.0.0.1:{port}{path}"
            done = run("curl", "-sf", "-m30", "--data-binary", body, url, check=False)
            return None if done.returncode else done.stdout
        client.tell(json.dumps({"method": "POST", "path": path, "body": body}))
        answer = json.loads(client.line(60) or "{}")
        is_whole = answer["status"] == "200" and "error" not in answer
        return str(answer["body"]) if is_whole else None

    need(whole_answer(8081, "/fails") is None, "it looks whole with no gateway too")
    wrong = {}
    for way, port in ("named service", 8000), ("HTTP/3", None):
        need("stop 4" in (whole_answer(port, "/works") or ""), f"{way} does not work")
        if (answer := whole_answer(port, "/fails")) is not None:
            wrong[way] = answer
    expect(not wrong, f"half a route came as a whole 200: {wrong}")
