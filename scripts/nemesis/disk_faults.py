"""The faults of nodes' disks. A layer may lose its next disk at the very moment when the last node says that it is verified."""

import shutil
import signal
import threading
import time

import disks
from record import LAYERS, layer_of


class DiskFaults:
    """The part of `Nemesis` that keeps `lost`: the nodes whose disks still count against their layers, and what befell each."""

    def data(self, node):
        return self.network.home(node) / "data"

    def faulty(self, layer):
        with self.lock:
            for node, how in list(self.lost.items()):
                is_unseen = how == "hidden damage" and not any(self.data(node).glob("damaged-*"))
                is_salvaging = (self.data(node) / "unsalvaged-0").exists()
                if node not in self.claimed and self.network.seconds_ready(node) >= 0 and not is_unseen and not is_salvaging:
                    del self.lost[node]
            return list(dict.fromkeys(self.liars[layer] + [node for node in self.lost if layer_of(node) == layer]))

    def keep_copy(self, node):
        """Keeps the two newest copies of a node's disk, and its oldest. A disk that may be damaged is not copied."""
        if "damage" in self.lost.get(node, ""):
            return
        copy = self.network.home(node) / f"copy-{time.time_ns()}"
        for part in ("data", "mark"):
            if (copy.parent / part).exists():
                disks.copy_data(copy.parent / part, copy / part)
        self.copies[node].append(copy)
        if len(self.copies[node]) > 3:
            shutil.rmtree(self.copies[node].pop(1))

    def note_spoiled(self, node, file):
        self.recorder.note("file-damage", node=node, file=str(file))
        if file.exists():
            self.spoiled.add((file, file.read_bytes()))

    def still_spoiled(self, node):
        return [file for file, content in list(self.spoiled) if file.is_relative_to(self.data(node)) and file.exists() and file.read_bytes() == content]

    def inspect(self, node, when="killed"):
        before = disks.fingerprint(self.data(node))
        code, printed = self.network.granary("inspect", node)
        unbroken = {kind: sum(int(file.name) == index for index, file in enumerate(files)) for kind, files in disks.closed_files(self.data(node)).items()}
        self.recorder.note("inspect", node=node, when=when, lost=self.lost.get(node), code=code, printed=printed,
                           changed=disks.fingerprint(self.data(node)) != before, volumes=unbroken, spoiled=list(map(str, self.still_spoiled(node))))
        return printed

    def set_aside(self, node):
        shutil.rmtree(self.data(node))
        self.data(node).mkdir()
        self.lost[node] = "wipe"

    def lose_disk(self, dice):
        """An executor that loses its disk can only cost time, so any number of those may."""
        layer = dice.choice(LAYERS)
        with self.lock:
            faulty = self.faulty(layer)
            node = dice.choice(faulty if layer != "execution" and len(faulty) >= self.committees.faults else self.committees.of[layer])
            if node in self.claimed or layer in self.changing:
                return
            self.claimed.add(node)
            is_whole = node not in self.lost
            how = dice.choices(["wipe", "rollback", "damage", "late mount"], [3, 5 * bool(self.copies[node]), 3 * is_whole, is_whole])[0]
            self.lost[node] = how
        if self.network.has_clocks and dice.random() < 0.3:
            self.threads.append(threading.Thread(target=self.skew_clock, args=[dice, [node]]))
            self.threads[-1].start()
        self.replace_disk(node, how, dice)

    def replace_disk(self, node, how, dice, copy=None):
        """The node must be claimed. An operator's fence is the exception, since the rule asks for none."""
        process, data, detail = self.processes[node], self.data(node), ""
        process.stop()
        if how == "damage":
            for earlier in data.glob("damaged-*"):
                shutil.rmtree(earlier)
            file, detail = disks.damage(data, dice)
            if file and file.suffix in disks.LAZILY_READ:
                self.lost[node] = "hidden damage"
            elif file and file.name.isdigit():
                self.note_spoiled(node, file)
        elif how == "late mount":
            self.mount_late(node, dice)
        elif how == "wipe":
            self.set_aside(node)
        else:
            copy = copy or dice.choice(self.copies[node])
            # A snapshot of the whole machine takes an orderer's vote mark back too.
            parts = ["data"] + ["mark"] * ((copy / "mark").exists() and dice.random() < 0.3)
            for part in parts:
                shutil.rmtree(data.with_name(part))
                disks.copy_data(copy / part, data.with_name(part))
            detail = f"{' and '.join(parts)} by {time.time() - int(copy.name[5:]) / 1e9:.0f} s"
            if layer_of(node) == "ordering" and dice.random() < 0.1:
                detail += f", fenced with exit code {self.network.granary('node', 'fence', node)[0]}"
        self.recorder.say("disk", node=node, how=how, detail=detail)
        process.start()
        with self.lock:
            self.claimed.discard(node)

    def mount_late(self, node, dice):
        """The node starts on an empty folder, and its true data takes that folder's place while it runs."""
        process, data = self.processes[node], self.data(node)
        before, true, covered = self.inspect(node), data.with_name("unmounted"), data.with_name("covered")
        data.rename(true)
        data.mkdir()
        self.recorder.note("disk", node=node, how="unmounted", detail="")
        process.start()
        time.sleep(dice.uniform(4, 10))
        process.pause()
        data.rename(covered)
        true.rename(data)
        process.resume()
        time.sleep(dice.uniform(0, 5))
        process.stop(signal.SIGTERM)
        shutil.rmtree(covered)
        self.recorder.note("late-mount", node=node, before=before, after=self.inspect(node, "mounted late"))

    def cut_power(self, dice):
        """No synced byte is lost, so this may strike any number of nodes."""
        with self.claim(dice.choice([self.victims(dice), self.victims(dice), ["gateway"], self.committees.of[dice.choice(LAYERS)]])) as victims:
            for process in victims:
                process.stop()
            stores = [(process, store) for process in victims for pattern in ("data/db", "keys/*/") for store in process.home.glob(pattern)]
            self.log("torn tail", [process for process, store in stores if disks.tear_tail(store, dice)])
            for process in victims:
                process.start()

    def roll(self, how, await_ready):
        """Replaces, in turn, every disk of the layers that have room for one more fault. Old copies are all of one moment."""
        layers = [layer for layer in LAYERS if layer == "execution" or len(self.liars[layer]) < self.committees.faults]
        self.recorder.say("phase", name=f"roll {how}", layers=layers)
        nodes = [node for layer in layers for node in self.committees.of[layer]]
        for layer in LAYERS:
            self.faulty(layer)
        for node in nodes:
            self.processes[node].pause()
            self.keep_copy(node)
            self.processes[node].resume()
        time.sleep(8)

        def roll_layer(layer):
            order = self.dice.sample(self.committees.of[layer], self.committees.size)
            for node in sorted(order, key=lambda it: it not in self.lost):
                with self.lock:
                    self.claimed.add(node)
                    copy = self.copies[node][-1] if how == "rollback" and self.copies[node] else None
                    self.lost[node] = "rollback" if copy else "wipe"
                self.replace_disk(node, self.lost[node], self.dice, copy)
                if not await_ready(node):
                    return

        threads = [threading.Thread(target=self.recording_surprises, args=[roll_layer, layer]) for layer in layers]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
