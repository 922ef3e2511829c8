package granary.cli.operate;

import granary.cli.folder.ClientSession;
import granary.cli.folder.LedgerAccess;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.ExitCode;
import granary.cli.terminal.TextTable;
import granary.cli.terminal.TimeArgument;
import granary.cli.terminal.TimeoutOption;
import granary.client.keys.Claimant;
import granary.client.keys.PaymentKeys;
import granary.client.trade.SafeText;
import granary.client.trade.TradeException;
import granary.gateway.GatewayConfig;
import granary.gateway.GatewayData;
import granary.gateway.access.DailyLimits;
import granary.gateway.access.IssuedToken;
import granary.gateway.access.Permission;
import granary.gateway.access.Revocations;
import granary.gateway.access.TokenGrant;
import granary.gateway.access.TokenStore;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.keys.KeyLog;
import granary.protocol.transaction.AssetId;
import granary.runtime.SetupException;
import granary.runtime.disk.Folders;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The {@code gateway token} commands create, list, show and revoke the gateway's API tokens. */
@Command(
        name = "token",
        description =
                "Make, list and revoke the gateway's tokens. A gateway that runs in this folder heeds a change at once.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            TokenCommand.CreateToken.class,
            TokenCommand.ListTokens.class,
            TokenCommand.ShowToken.class,
            TokenCommand.RevokeToken.class
        })
final class TokenCommand extends BaseCommand {

    private static ObjectNode shown(IssuedToken token) {
        return token.toJson().put("may", token.grant().shortName());
    }

    @Command(name = "create", description = "Make a token, and print it. It cannot be shown again.")
    static final class CreateToken extends BaseCommand implements Callable<Integer> {
        private static final Pattern LIMIT = Pattern.compile("([^=]+)=([0-9]{1,19}(\\.[0-9]{1,9})?)");

        @Parameters(paramLabel = "NAME", description = "Its caller's name in the access log, such as payroll.")
        String name = "";

        @Option(
                names = "--may",
                paramLabel = "RIGHT",
                split = ",",
                defaultValue = "read",
                description =
                        "Any of: read (the default); send (what others have signed); route (pay by your routes); pay;"
                                + " open (and close accounts); freeze (and thaw); issue (define, issue and redeem); rekey. Each"
                                + " from route on includes read and send. sign is all of them, or route and pay for a token with limits.")
        List<Permission> rights = new ArrayList<>();

        @Option(
                names = "--accounts",
                paramLabel = "N",
                split = ",",
                description = "The only accounts that it may read and sign for (default: all).")
        @Nullable
        List<Long> accounts;

        @Option(
                names = "--ceiling",
                paramLabel = "ASSET=AMOUNT",
                description = "The most that one request may move, such as USD@41=5000.00. Repeat it for each asset:"
                        + " a token with ceilings moves no other.")
        List<String> ceilings = new ArrayList<>();

        @Option(
                names = "--daily",
                paramLabel = "ASSET=AMOUNT",
                description = "The most that it may move in a day of --zone, through all your gateways together."
                        + " Repeat it for each asset: a token with daily limits moves no other.")
        List<String> daily = new ArrayList<>();

        @Option(
                names = "--zone",
                paramLabel = "ZONE",
                description = "The time zone at whose midnight --daily starts again, such as America/Chicago or UTC.")
        @Nullable
        String zone;

        @Option(
                names = "--expires",
                paramLabel = "TIME",
                description =
                        "When it ends, " + TimeArgument.FORMS + ". That counts as a limit, unless you add --unlimited.")
        @Nullable
        String expires;

        @Option(
                names = "--unlimited",
                description =
                        "Let it sign for any account and amount, for ever or until it --expires. A token that signs needs this or a limit. Only such a token can rekey or clear.")
        boolean unlimited;

        @Mixin
        TimeoutOption timeout;

        @Override
        public Integer call() {
            if (rights.isEmpty() || rights.contains(Permission.NONE)) {
                throw new SetupException("--may takes read, send, route, pay, open, freeze, issue, rekey or sign");
            }
            var grant = new TokenGrant(
                    Set.copyOf(rights),
                    accounts(),
                    amounts("--ceiling", ceilings),
                    amounts("--daily", daily),
                    zone(),
                    expires != null && !unlimited);
            if (!(ceilings.isEmpty() && daily.isEmpty())
                    && Stream.of(Permission.ROUTE, Permission.PAY, Permission.ISSUE)
                            .noneMatch(grant::may)) {
                throw new SetupException("--ceiling and --daily go only with route, pay, issue and sign");
            }
            Optional<Instant> end =
                    Optional.ofNullable(expires).map(time -> TimeArgument.ahead(time, System.currentTimeMillis()));
            requireLimitsOrUnlimited(grant);
            GatewayConfig config = GatewayConfig.of(common.dir());
            try (LedgerAccess ledger = LedgerAccess.open(common.dir())) {
                if (ClientId.isObserver(ledger.defaultMember())) {
                    throw new SetupException(common.dir() + " has only an observer's key, which cannot run a gateway."
                            + " Make the token in the gateway's own folder");
                }
                if (!daily.isEmpty()) {
                    requireCounters(ledger);
                }
            }
            var _ = GatewayData.operatorToken(config);
            String token = config.tokens().create(name, grant, end);
            common.print(Map.of("name", name, "token", token), token);
            return ExitCode.DONE;
        }

        /** The folder may have missed the activation, so the ledger is asked before the token is refused. */
        private void requireCounters(LedgerAccess ledger) {
            if (ledger.epoch().version() < ProtocolVersions.THIRD) {
                try (var session = new ClientSession(ledger, ledger.defaultMember())) {
                    ProtocolVersions.requireActive(
                            session.presentEpoch(timeout.deadline()), ProtocolVersions.THIRD, "a daily limit");
                }
            }
        }

        private void requireLimitsOrUnlimited(TokenGrant grant) {
            if (unlimited && grant.isLimited()) {
                throw new SetupException("give either --unlimited, or limits on its accounts and amounts");
            }
            if (!unlimited && !grant.isLimited() && grant.rights().stream().anyMatch(Permission::signs)) {
                throw new SetupException(
                        "whoever got this token could have anything signed that its rights allow, for ever."
                                + " Limit it with --accounts, --ceiling, --daily or --expires, or say --unlimited");
            }
        }

        /** There is no default, since a server's own zone is seldom that of its users. */
        private ZoneId zone() {
            if (daily.isEmpty() != (zone == null)) {
                throw new SetupException(
                        "--daily and --zone go together, as in --daily USD@41=5000.00 --zone America/Chicago");
            }
            try {
                return zone == null ? ZoneOffset.UTC : ZoneId.of(zone);
            } catch (DateTimeException e) {
                throw new SetupException(
                        "--zone takes a name such as America/Chicago or UTC, and not "
                                + SafeText.quoted(String.valueOf(zone)),
                        e);
            }
        }

        /** Only leaving the option out gives every account. A script's list can be empty by mistake. */
        private Set<Long> accounts() {
            if (accounts != null && (accounts.isEmpty() || accounts.stream().anyMatch(account -> account < 0))) {
                throw new SetupException("--accounts takes one or more numbers, which start at 0");
            }
            return accounts == null ? Set.of() : Set.copyOf(accounts);
        }

        private static Map<AssetId, BigDecimal> amounts(String option, List<String> limits) {
            var byAsset = new HashMap<AssetId, BigDecimal>();
            for (String limit : limits) {
                Matcher parts = LIMIT.matcher(limit);
                if (!parts.matches()) {
                    throw new SetupException(
                            option + " is written like USD@41=5000.00, and not " + SafeText.quoted(limit));
                }
                if (byAsset.put(AssetId.parse(parts.group(1)), new BigDecimal(parts.group(2))) != null) {
                    throw new SetupException(option + " is given twice for " + parts.group(1));
                }
            }
            return byAsset;
        }
    }

    @Command(name = "list", description = "Show every token that was made, with its rights and limits.")
    static final class ListTokens extends BaseCommand implements Callable<Integer> {

        @Override
        public Integer call() {
            GatewayConfig config = GatewayConfig.of(common.dir());
            List<IssuedToken> tokens = GatewayData.tokens(config).all();
            var table = new TextTable().row("NAME", "MAY", "ACCOUNTS", "CEILINGS", "DAILY", "STATE");
            for (IssuedToken token : tokens) {
                TokenGrant grant = token.grant();
                table.row(
                        token.name(),
                        Permission.listed(grant.rights(), ","),
                        listed(new TreeSet<>(grant.accounts()), "all"),
                        listed(new TreeMap<>(grant.ceilings()).entrySet(), "none"),
                        listed(new TreeMap<>(grant.daily()).entrySet(), "none")
                                + (grant.daily().isEmpty() ? "" : " in " + grant.zone()),
                        stateOf(token));
            }
            common.print(
                    Map.of("tokens", tokens.stream().map(TokenCommand::shown).toList()),
                    table + "\n\nThe operator's own token, which has no limits, is in " + config.tokenFile() + ".");
            return ExitCode.DONE;
        }

        private static String listed(Collection<?> items, String ifEmpty) {
            return items.isEmpty()
                    ? ifEmpty
                    : items.stream().map(String::valueOf).collect(Collectors.joining(","));
        }

        private static String stateOf(IssuedToken token) {
            String ends = token.isValidAt(Instant.now()) ? "valid until " : "expired ";
            return token.revoked()
                    .map(time -> "revoked " + time)
                    .or(() -> token.expires().map(time -> ends + time))
                    .orElse("valid");
        }
    }

    @Command(name = "show", description = "Ask the ledger what a token has used of its daily limits, and what is left.")
    static final class ShowToken extends BaseCommand implements Callable<Integer> {

        @Parameters(paramLabel = "NAME", description = "The token's name.")
        String name = "";

        @Mixin
        TimeoutOption timeout;

        @Override
        public Integer call() {
            IssuedToken token =
                    GatewayData.tokens(GatewayConfig.of(common.dir())).named(name);
            ArrayNode today;
            try (LedgerAccess ledger = LedgerAccess.open(common.dir());
                    var session = new ClientSession(ledger, ledger.defaultMember())) {
                today = DailyLimits.of(
                                token.sha256(), token.grant(), ledger.genesis().timing())
                        .standing(ledger.defaultMember(), session.proofBundle(timeout.deadline()), _ -> true);
            }
            var table = new TextTable().row("ASSET", "LIMIT", "USED", "LEFT", "RESETS");
            today.forEach(each -> table.row(Stream.of("asset", "limit", "used", "left", "resets")
                    .map(field -> each.get(field).stringValue())
                    .toArray()));
            common.print(
                    shown(token).set("today", today),
                    today.isEmpty() ? "The token '" + name + "' has no daily limits." : table.toString());
            return ExitCode.DONE;
        }
    }

    @Command(
            name = "revoke",
            description =
                    "End a token at all the member's gateways, which takes 40 s. What it has had signed may still run.")
    static final class RevokeToken extends BaseCommand implements Callable<Integer> {

        @Parameters(paramLabel = "NAME", description = "The token's name.")
        String name = "";

        @Mixin
        TimeoutOption timeout;

        @Override
        public Integer call() throws InterruptedException {
            GatewayConfig config = GatewayConfig.of(common.dir());
            IssuedToken revoked = revokeHere(GatewayData.tokens(config));
            Duration left;
            try {
                left = note(revoked);
            } catch (TradeException e) {
                common.print(
                        shown(revoked).put("everywhere", false),
                        ("The token '%s' is %s in this folder, and %s. Other gateways may still serve it, until this"
                                        + " folder's gateway has told the ledger, or you have run this again.")
                                .formatted(
                                        name,
                                        revoked.revoked().isPresent() ? "revoked" : "not revoked",
                                        e.getMessage()));
                return ExitCode.UNKNOWN;
            }
            if (left.isPositive()) {
                common.progress("The ledger has the revocation. Waiting until no gateway can have missed it.");
                Thread.sleep(left);
            }
            common.print(shown(revoked).put("everywhere", true), "The token '" + name + "' is revoked.");
            return ExitCode.DONE;
        }

        /** A full disk here must not keep the revocation from the ledger, which every gateway heeds. */
        private IssuedToken revokeHere(TokenStore tokens) {
            IssuedToken token = tokens.named(name);
            try {
                return tokens.revoke(name);
            } catch (SetupException e) {
                common.progress("Only the ledger can be told: " + e.getMessage());
                return token;
            }
        }

        private Duration note(IssuedToken revoked) {
            try (LedgerAccess ledger = LedgerAccess.open(common.dir());
                    var session = new ClientSession(ledger, ledger.defaultMember())) {
                int member = ledger.defaultMember();
                Claimant claimant = ledger.claimant(member, KeyLog.TOKENS);
                // The log of tokens is short, and the gateway's disk may have no room for another cache.
                Path cache = Files.createTempDirectory("granary-tokens");
                try (PaymentKeys log = PaymentKeys.open(cache, session.client(), claimant)) {
                    return new Revocations(log, claimant.secret())
                            .revoke(revoked.sha256(), PaymentKeys.within(timeout.duration()));
                } finally {
                    Folders.delete(cache);
                }
            } catch (IOException e) {
                throw new SetupException("cannot keep a temporary cache: " + e, e);
            }
        }
    }
}
