package granary.cli.settle;

import granary.cli.folder.KeyNames;
import granary.cli.folder.ProtectionOptions;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.ExitCode;
import granary.cli.terminal.TextTable;
import granary.custody.KeyFiles;
import granary.custody.KeyFolder;
import granary.custody.Pkcs11Uri;
import granary.custody.SecretSource;
import granary.member.ceremony.PublicFiles;
import granary.protocol.crypto.PublicKey;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code key} commands create, attach, encrypt, show and list a folder's signing keys, offline. */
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
        subcommands = {
            KeyCommand.New.class,
            KeyCommand.Show.class,
            KeyCommand.ListAll.class,
            KeyCommand.Attach.class,
            KeyCommand.Encrypt.class,
            KeyCheckCommand.class
        })
public final class KeyCommand extends BaseCommand {
    record Shown(String name, String key) {}

    @Command(name = "new", description = "Make a key in DIR/keys, which only you can read, and print its public half.")
    static final class New extends BaseCommand implements Callable<Integer> {

        @Parameters(paramLabel = "NAME", description = "Small letters, digits and dashes.")
        String name;

        @Mixin
        ProtectionOptions protection;

        @Override
        public Integer call() {
            Path file = new KeyFolder(common.dir()).prepare(name);
            PublicKey key = KeyFiles.create(file, protection.chosen()).publicKey();
            common.progress(
                    protection.inHsm()
                            ? "The private half is in the HSM, and " + file
                                    + " names it. Nobody can replace it, so back up the HSM."
                            : "The private half is in " + file + ". Nobody can replace it, so back it up.");
            common.print(new Shown(name, key.toString()), key.toString());
            return ExitCode.DONE;
        }
    }

    @Command(name = "attach", description = "Give a name to an Ed25519 key that is in an HSM already.")
    static final class Attach extends BaseCommand implements Callable<Integer> {

        @Parameters(index = "0", paramLabel = "NAME", description = "Small letters, digits and dashes.")
        String name;

        @Parameters(index = "1", paramLabel = "URI", description = "Such as 'pkcs11:token=LABEL?module-path=LIBRARY'.")
        String uri;

        @Option(
                names = "--public-key",
                paramLabel = "KEY",
                description = "The key's public half. Without it, or an id in the URI, the token's keys are listed.")
        @Nullable
        String publicKey;

        @Override
        public Integer call() {
            Path file = new KeyFolder(common.dir()).prepare(name);
            Pkcs11Uri named = Pkcs11Uri.parse(uri);
            String key = (publicKey == null
                            ? KeyFiles.attach(file, named)
                            : KeyFiles.attach(file, named, PublicFiles.key(publicKey)))
                    .publicKey()
                    .toString();
            common.print(new Shown(name, key), key);
            return ExitCode.DONE;
        }
    }

    @Command(name = "encrypt", description = "Replace a plain key file of a member or an account by an encrypted one.")
    static final class Encrypt extends BaseCommand implements Callable<Integer> {

        @Parameters(paramLabel = "KEY", description = "Its name, or its file.")
        String name;

        @Override
        public Integer call() {
            Path file = new KeyNames(common).fileOf(name);
            KeyFiles.encrypt(file, SecretSource.PASSPHRASE);
            common.print(
                    Map.of("encrypted", file.toString()),
                    "Encrypted " + file + ". Backups, and the disk's free blocks, may still hold the plain key.");
            return ExitCode.DONE;
        }
    }

    @Command(name = "show", description = "Print a key's public half, to give to others.")
    static final class Show extends BaseCommand implements Callable<Integer> {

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
    static final class ListAll extends BaseCommand implements Callable<Integer> {

        @Override
        public Integer call() {
            var keys = new ArrayList<Shown>();
            var table = new TextTable().row("NAME", "PUBLIC KEY", "KEPT IN");
            new KeyFolder(common.dir()).all().forEach((name, signer) -> {
                keys.add(new Shown(name, signer.publicKey().toString()));
                table.row(name, signer.publicKey(), signer.storageDescription());
            });
            common.print(
                    Map.of("keys", keys),
                    keys.isEmpty() ? "No keys yet. Make one with: granary key new NAME" : table.toString());
            return ExitCode.DONE;
        }
    }
}
