package granary.cli.settle;

import granary.cli.ending.Ending;
import granary.cli.ending.RepeatableCommand;
import granary.cli.folder.MemberOption;
import granary.cli.terminal.BaseCommand;
import granary.protocol.transaction.Consent;
import granary.runtime.SetupException;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

/** The {@code asset consent} commands give and withdraw an issuer's consent to a member, or to one account. */
@Command(
        name = "consent",
        description = "Give or withdraw the issuer's consent to a member, or to one account. The issuer signs.",
        synopsisSubcommandLabel = "COMMAND",
        footer = {
            "",
            "To consent to one new account, sign the draft of its opening. Examples:",
            "  granary asset consent give USD@40 --member 'Bank 3'",
            "  granary asset consent withdraw USD@40 --account 10077"
        },
        subcommands = {ConsentCommand.Give.class, ConsentCommand.Withdraw.class, ConsentCommand.Unset.class})
final class ConsentCommand extends BaseCommand {
    abstract static class SetConsent extends BaseCommand implements RepeatableCommand {
        private final Consent consent;

        @Parameters(paramLabel = "ASSET", description = "The asset, written CODE@MEMBER.")
        String asset;

        @Mixin
        MemberOption member;

        @Option(names = "--account", paramLabel = "A", description = "One account, in place of a member.")
        @Nullable
        Long account;

        @Mixin
        OperationSubmitter sending;

        SetConsent(Consent consent) {
            this.consent = consent;
        }

        @Override
        public Ending call() {
            return sending.run(common, context -> {
                OptionalInt named = member.given(context.ledger());
                if (named.isPresent() == (account != null)) {
                    throw new SetupException("give either --member or --account");
                }
                ObjectNode operation = named.isPresent()
                        ? OperationSubmitter.operation("set-member-consent").put("member", named.getAsInt())
                        : OperationSubmitter.operation("set-account-consent").put("account", account);
                return operation.put("asset", asset).put("consent", consent.toString());
            });
        }
    }

    @Command(name = "give", description = "Let a member open accounts without asking, or let an account be paid again.")
    static final class Give extends SetConsent {
        Give() {
            super(Consent.GIVEN);
        }
    }

    @Command(
            name = "withdraw",
            description = "Let an account, or all of a member's, pay but not be paid. That member can open no more.")
    static final class Withdraw extends SetConsent {
        Withdraw() {
            super(Consent.WITHDRAWN);
        }
    }

    @Command(
            name = "unset",
            description =
                    "Treat a member like any other. Its accounts work, and a restricted asset needs consent to each new one.")
    static final class Unset extends SetConsent {
        Unset() {
            super(Consent.UNSET);
        }
    }
}
