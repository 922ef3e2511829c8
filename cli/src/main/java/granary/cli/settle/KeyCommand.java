package granary.cli.settle;

import granary.cli.folder.KeyNames;
import granary.cli.terminal.CommonOptions;
import granary.cli.terminal.ExitCode;
import granary.cli.terminal.Table;
import granary.client.sign.KeyFolder;
import granary.protocol.crypto.PublicKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "key",
        description = "Make and list the keys that this folder signs with. It needs no network.",
        synopsisSubcommandLabel = "COMMAND",
        footer = {
            "",
            "Example:",
            "  granary key new farmer",
            "  granary account open --member 0 --asset USD@40 --owner farmer"
        },
        subcommands = {KeyCommand.New.class, KeyCommand.Show.class, KeyCommand.ListAll.class})
public final class KeyCommand {
    record Shown(String name, String key) {}

    @Mixin
    CommonOptions common;

    @Command(name = "new", description = "Make a key in DIR/keys, which only you can read, and print its public half.")
    static final class New implements Callable<Integer> {
        @Mixin
        CommonOptions common;

        @Parameters(paramLabel = "NAME", description = "Small letters, digits and dashes.")
        String name;

        @Override
        public Integer call() {
            var folder = new KeyFolder(common.dir());
            PublicKey key = folder.create(name);
            common.progress(
                    "The private half is in " + folder.fileOf(name) + ". Nobody can replace it, so back it up.");
            common.print(new Shown(name, key.toString()), key.toString());
            return ExitCode.DONE;
        }
    }

    @Command(name = "show", description = "Print a key's public half, to give to others.")
    static final class Show implements Callable<Integer> {
        @Mixin
        CommonOptions common;

        @Parameters(paramLabel = "KEY", description = "Its name, or its file.")
        String name;

        @Override
        public Integer call() {
            String key =
                    new KeyNames(common).publicKeys(List.of(name)).getFirst().toString();
            common.print(new Shown(name, key), key);
            return ExitCode.DONE;
        }
    }

    @Command(name = "list", description = "List the named keys.")
    static final class ListAll implements Callable<Integer> {
        @Mixin
        CommonOptions common;

        @Override
        public Integer call() {
            var keys = new ArrayList<Shown>();
            var table = new Table().row("NAME", "PUBLIC KEY");
            new KeyFolder(common.dir()).all().forEach((name, signer) -> {
                keys.add(new Shown(name, signer.publicKey().toString()));
                table.row(name, signer.publicKey());
            });
            common.print(
                    Map.of("keys", keys),
                    keys.isEmpty() ? "No keys yet. Make one with: granary key new NAME" : table.toString());
            return ExitCode.DONE;
        }
    }
}
