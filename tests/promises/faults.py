"""The faults. None takes the disks of more than one zone's voters."""

import itertools
import random
import shutil
import signal
import subprocess
import time

from records import Fault, Violation
from support.network import CLIENT_ID, DROP, RESET, NetworkNode, require_condition

ZONE_COUNT = 3
CLIENTS = NetworkNode(CLIENT_ID, "client", {})


class FaultInjector:
    def __init__(self, cluster, recorder, seed, next_binary):
        self.cluster, self.recorder, self.random = cluster, recorder, random.Random(seed)
        self.next_binary, self.is_finalized = next_binary, False
        self.nodes = cluster.voters + cluster.caches

    def run_faults(self, duration_s, name_filter):
        names = [name for name in dir(self) if name.startswith("inject_") and name_filter(name)]
        deadline, queue = time.time() + duration_s, []
        self.back_up_disks()
        while time.time() < deadline:
            queue = queue or self.random.sample(names, len(names))
            name, started_at = queue.pop(), time.time()
            getattr(self, name)()
            self.cluster.heal()
            self.restart_exited_nodes()
            self.cluster.wait_until_ready()
            name = name.removeprefix("inject_")
            self.recorder.append_record(Fault(name, started_at, time.time()))
            print(f"{time.strftime('%T')} {name}: {time.time() - started_at:.0f} s", flush=True)
            self.hold_fault(0.5, 4)

    def restart_exited_nodes(self):
        for node in self.cluster.nodes:
            if (status := node.process.poll()) is not None:
                message = f"node {node.id} exited with {status}"
                self.recorder.append_record(Violation("node-exit", message))
                self.cluster.start(node)

    def hold_fault(self, min_s, max_s):
        time.sleep(self.random.uniform(min_s, max_s))

    def pick_zone(self):
        """The nodes of one zone, which is the leader's in most cases, and all other nodes."""
        node = self.random.choice([self.cluster.get_leader(), self.random.choice(self.nodes)])
        inside = [other for other in self.nodes if other.config["zone"] == node.config["zone"]]
        return inside, [other for other in self.nodes if other not in inside]

    def back_up_disks(self):
        for node in self.nodes:
            directory = node.config["data_dir"]
            shutil.rmtree(f"{directory}.old", ignore_errors=True)
            self.cluster.send_signal(signal.SIGSTOP, node)
            try:
                subprocess.run(["cp", "-r", "--sparse=always", directory, f"{directory}.old"])
            finally:
                self.cluster.send_signal(signal.SIGCONT, node)

    def restart_nodes(self, nodes, disk="current", signal_number=signal.SIGKILL):
        self.cluster.kill(*nodes, number=signal_number)
        for node in nodes if disk != "current" else []:
            self.cluster.wipe(node)
            if disk == "old":
                directory = node.config["data_dir"]
                subprocess.run(["cp", "-r", f"{directory}.old", directory], check=True)
        self.hold_fault(0.2, 7)
        self.cluster.start(*nodes)

    def pause_nodes(self, nodes):
        self.cluster.send_signal(signal.SIGSTOP, *nodes)
        self.hold_fault(4, 13)
        self.cluster.send_signal(signal.SIGCONT, *nodes)

    def isolate_nodes(self, nodes, *links, **options):
        self.cluster.cut(*links, **options)
        started_at = time.time()
        self.hold_fault(6, 11)
        node_ids = tuple(node.id for node in nodes)
        self.recorder.append_record(Fault("isolation", started_at, time.time(), node_ids))

    def inject_zone_kill(self):
        self.restart_nodes(self.pick_zone()[0])

    def inject_zone_wipe(self):
        self.restart_nodes(self.pick_zone()[0], "empty")

    def inject_zone_rollback(self):
        self.restart_nodes(self.pick_zone()[0], "old")

    def inject_zone_shutdown(self):
        self.restart_nodes(self.pick_zone()[0], signal_number=signal.SIGTERM)

    def inject_zone_pause(self):
        self.pause_nodes(self.pick_zone()[0])

    def inject_zone_partition(self):
        inside, outside = self.pick_zone()
        outside += self.random.sample([CLIENTS, self.cluster.store], self.random.randint(0, 2))
        self.isolate_nodes(inside, inside, outside, state=self.random.choice([DROP, DROP, RESET]))

    def inject_zone_outbound_loss(self):
        inside, outside = self.pick_zone()
        self.isolate_nodes(inside, inside, outside, is_one_way=True)

    def inject_zone_inbound_loss(self):
        inside, outside = self.pick_zone()
        self.isolate_nodes(inside, outside, inside, is_one_way=True)

    def inject_zone_delay(self):
        self.cluster.cut(*self.pick_zone(), state=self.random.choice([30, 200]))
        self.hold_fault(4, 8)

    def inject_second_zone_loss_after_return(self):
        """The second zone's cache nodes die while those of the first are still catching up."""
        inside, outside = self.pick_zone()
        self.pause_nodes(inside)
        self.hold_fault(0, 1)
        zone = self.random.choice(outside).config["zone"]
        self.restart_nodes([node for node in self.cluster.caches if node.config["zone"] == zone])

    def inject_leader_pause(self):
        self.pause_nodes([self.cluster.get_leader()])

    def inject_leader_and_primary_kill(self):
        primary = self.cluster.get_primary(self.random.choice(["indexed", "sharded", "expiring"]))
        disk = self.random.choice(["current", "empty", "old"])
        self.restart_nodes([self.cluster.get_leader(), primary], disk)

    def inject_link_flapping(self):
        for _ in range(8):
            self.cluster.heal()
            for source, target in itertools.permutations([*self.nodes, self.cluster.store], 2):
                if self.random.random() < 0.12:
                    state = self.random.choice([DROP, RESET, 40])
                    self.cluster.cut([source], [target], state, is_one_way=True)
            self.hold_fault(0.1, 1.5)

    def inject_store_errors(self):
        self.cluster.set_store_behavior(error_rate=self.random.choice([0.3, 1.0]))
        self.hold_fault(4, 10)
        self.cluster.set_store_behavior()

    def inject_cluster_kill(self):
        self.restart_nodes(self.nodes)

    def inject_rolling_restart(self):
        """With `next_binary` it is an upgrade, which is finalized once every node runs it."""
        self.hold_fault(3, 3)  # The clients reconnect after the previous fault.
        self.cluster.binary, started_at = self.next_binary or self.cluster.binary, time.time()
        for node in self.random.sample(self.nodes, len(self.nodes)):
            self.cluster.kill(node, number=signal.SIGTERM)
            self.cluster.start(node)
            self.cluster.wait_until_ready()
        self.recorder.append_record(Fault("planned_restarts", started_at, time.time()))
        if self.next_binary and not self.is_finalized:
            require_condition(
                lambda: self.cluster.run_command("upgrade", "finalize"), "the upgrade is finalized"
            )
            self.is_finalized = True
