package granary.cli.operate;

import granary.cli.folder.ProtectionOptions;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.ExitCode;
import granary.cli.terminal.TimeoutOption;
import granary.client.keys.PaymentSecret;
import granary.member.ceremony.ApplicantKeys;
import granary.member.ceremony.GenesisSummary;
import granary.member.ceremony.KeyRotation;
import granary.member.ceremony.MemberFolder;
import granary.protocol.genesis.Epoch;
import granary.runtime.SetupException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code charter} commands that make the keys with which members and observers connect. */
final class CharterKeyCommands {
    private CharterKeyCommands() {}

    @Command(
            name = "apply",
            description =
                    "A new member or observer: make its folder and keys in --dir, and print their public halves for the drafter.")
    static final class Apply extends BaseCommand implements Callable<Integer> {
        @Parameters(paramLabel = "GENESIS", description = "The network's genesis.json, with accounts.bin beside it.")
        Path genesisFile;

        @Option(names = "--observer", description = "Make only a key for reading.")
        boolean observes;

        @Mixin
        ProtectionOptions protection;

        @Mixin
        GovernanceKeyOption governanceKey;

        @Override
        public Integer call() {
            if (observes && governanceKey.given().isPresent()) {
                throw new SetupException("an observer has no governance key");
            }
            ApplicantKeys keys = MemberFolder.createForApplicant(
                    common.dir(), genesisFile, observes, protection.chosen(), governanceKey.given());
            MemberFolder folder = MemberFolder.open(common.dir());
            if (folder.genesis().isTrial()) {
                common.progress(GenesisSummary.TRIAL + ".");
            }
            if (!observes) {
                governanceKey.advice(folder).ifPresent(common::progress);
            }
            common.print(Map.of("key", keys.toString()), keys.toString());
            return ExitCode.DONE;
        }
    }

    @Command(
            name = "rekey",
            description =
                    "A member: store its payment secret in --dir, make its next client key, and print the public half."
                            + " Unless --hsm or --encrypt says otherwise, the next key is protected as the present one is.")
    static final class Rekey extends BaseCommand implements Callable<Integer> {
        @Option(
                names = "--finish",
                description = "Wait until a charter has named that key, and put it in the place of member.key.")
        boolean finishing;

        @Mixin
        ProtectionOptions protection;

        @Mixin
        TimeoutOption timeout;

        @Mixin
        DirectoryOptions directory;

        @Override
        public Integer call() throws InterruptedException {
            var rotation = new KeyRotation(MemberFolder.open(common.dir()));
            if (!finishing) {
                String key = rotation.begin(protection.chosen(), directory.contacts(), timeout.duration())
                        .toString();
                common.print(Map.of("key", key), key);
                return ExitCode.DONE;
            }
            Optional<Epoch> epoch = rotation.finish(directory.contacts(), timeout.duration());
            if (epoch.isEmpty()) {
                String why = "no charter has named the new key yet, or no node answered";
                common.print(Map.of("error", why), "The old key stays: " + why + ".");
                return ExitCode.UNKNOWN;
            }
            common.print(
                    Map.of("epoch", epoch.get().number()),
                    "The new key is in force. Copy member.key and %s to each of the member's other folders, and restart its gateways."
                            .formatted(PaymentSecret.FILE));
            return ExitCode.DONE;
        }
    }
}
