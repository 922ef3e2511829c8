"""Four members found a network through an assembler that cheats. Nothing here needs the running ledger."""

import json
import shutil

from ports import reserved_port
from record import LAYERS

CHECK = "ceremony-trusts-nobody"


def founding(story):
    home = story.folder

    def describe(folder, name, balance, asset="USD"):
        assets = story.write("assets.csv", "code,scale,issuer,currency,commodity,grade,crop_year,measure\nUSD,2,0,US dollar,,,,\n")
        accounts = story.write("accounts.csv", f"serial,asset,balance\n0,USD,10.00\n1,{asset},{balance}\n")
        nodes = [word for layer in LAYERS for word in ("--node", f"{layer}=127.0.0.1:{reserved_port()}")]
        code, printed = story.granary("ceremony", "init", "--network", "trial", "--member", name, "--assets", assets, "--accounts", accounts, *nodes, folder=home / folder)
        story.step(CHECK, f"{folder} describes itself", code, 0, printed=printed)
        return home / folder / "description.json"

    def assemble(name, descriptions):
        code, _ = story.granary("ceremony", "assemble", *descriptions, "--out", home / name)
        return None if code else home / name / "genesis.json"

    def sign(genesis, member):
        return story.granary("ceremony", "sign", genesis, "--hash", json.loads(genesis.read_text())["network"], folder=home / member)[0]

    members = ["a", "b", "c", "d"]
    true = [describe(member, member.upper(), "100.00") for member in members]
    for what, descriptions in {"an impostor under its name": [describe("impostor", "A", "100.00"), *true[1:]],
                               "a debt that it never declared": [*true[:3], describe("creditor", "D", "900.00", "USD@A")]}.items():
        genesis = assemble(what.replace(" ", "-"), descriptions)
        story.step(CHECK, f"a member signs a genesis with {what}", bool(genesis) and sign(genesis, "a") == 0, False)

    genesis = assemble("public", true)
    shutil.copytree(genesis.parent, home / "altered")
    altered = json.loads(genesis.read_text())
    altered["ordering"][0]["key"], altered["ordering"][1]["key"] = altered["ordering"][1]["key"], altered["ordering"][0]["key"]
    (home / "altered/genesis.json").write_text(json.dumps(altered))
    story.step(CHECK, "a member signs a genesis in which its node has another key", sign(home / "altered/genesis.json", "a") == 0, False)

    for member in members:
        story.step(CHECK, "a member signs the true genesis", sign(genesis, member), 0)
    story.granary("ceremony", "gather", genesis, *(home / member / "signature.json" for member in members[:3]))
    unfinished = genesis.read_text()
    story.step(CHECK, "a member joins with one signature missing", story.granary("ceremony", "join", genesis, folder=home / "a")[0] == 0, False)
    story.granary("ceremony", "gather", genesis, home / "d/signature.json")
    story.step(CHECK, "a member joins the true genesis", story.granary("ceremony", "join", genesis, folder=home / "a")[0], 0)
    story.step(CHECK, "it makes its node", story.granary("node", "create", "ordering:0", "--out", home / "node", folder=home / "a")[0], 0)
    (home / "node/genesis.json").write_text(unfinished)
    code, printed = story.granary("node", "run", "--config", home / "node/node.toml", kill_after=60)
    story.step(CHECK, "a node starts with one signature missing", code, 2, printed=printed)
