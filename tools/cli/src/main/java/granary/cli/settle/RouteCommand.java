package granary.cli.settle;

import granary.cli.folder.ClientSession;
import granary.cli.folder.LedgerAccess;
import granary.cli.folder.ReadOnlyCall;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.CommonOptions;
import granary.cli.terminal.ExitCode;
import granary.cli.terminal.TextTable;
import granary.cli.terminal.TimeoutOption;
import granary.client.interbank.Route;
import granary.client.interbank.RouteFile;
import granary.client.interbank.RouteGateway;
import granary.client.interbank.RouteTable;
import granary.client.trade.Amounts;
import granary.client.trade.ProofBundle;
import granary.protocol.transaction.AssetId;
import granary.runtime.SetupException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The {@code route} commands add, remove and list the correspondent routes by which a folder pays into another bank's
 * money.
 */
@Command(
        name = "route",
        description = "Say how this folder pays from one bank's money into another's.",
        synopsisSubcommandLabel = "COMMAND",
        footer = {
            "",
            "A route is two accounts of one bank. It is paid into one, and pays the payee out of the other, in one",
            "transaction. Once it is added, transfer, pay and the gateway take it by themselves.",
            "  granary route add --in 10121 --out 10166",
            "  granary route add --in 10121 --out 10166 --gateway https://ledger.bank.example --token-file bank.token"
        },
        subcommands = {RouteCommand.Add.class, RouteCommand.Remove.class, RouteCommand.ListAll.class})
public final class RouteCommand extends BaseCommand {

    @Command(name = "add", description = "Add a route, in the place of any other between the same two assets.")
    static final class Add extends BaseCommand implements Callable<Integer> {

        @Option(names = "--in", required = true, paramLabel = "A", description = "Its account of the payer's money.")
        long in;

        @Option(names = "--out", required = true, paramLabel = "B", description = "Its account of the payee's money.")
        long out;

        @Option(
                names = "--gateway",
                paramLabel = "URL",
                description = "Its owner's gateway, which signs for it (default: this folder signs).")
        @Nullable
        URI gateway;

        @Option(names = "--token-file", paramLabel = "FILE", description = "Has your token for that gateway.")
        @Nullable
        Path tokenFile;

        @Option(names = "--ca-file", paramLabel = "FILE", description = "The certificates to trust for it, as PEM.")
        @Nullable
        Path authorityFile;

        @Mixin
        TimeoutOption timeout;

        @Override
        public Integer call() {
            Optional<RouteGateway> signer = signer();
            try (LedgerAccess ledger = LedgerAccess.open(common.dir());
                    var session = new ClientSession(ledger, ledger.defaultMember())) {
                ProofBundle proofBundle = session.proofBundle(timeout.deadline());
                Route route = Route.of(in, out, signer, proofBundle, ledger.wallet());
                RouteTable routes = new RouteFile(common.dir()).change(old -> old.with(route));
                show(common, routes, proofBundle);
                return ExitCode.DONE;
            }
        }

        private Optional<RouteGateway> signer() {
            if (gateway == null && tokenFile == null && authorityFile == null) {
                return Optional.empty();
            }
            if (gateway == null || tokenFile == null) {
                throw new SetupException("another member's route needs both --gateway and --token-file");
            }
            return Optional.of(new RouteGateway(
                    gateway,
                    tokenFile.toAbsolutePath(),
                    Optional.ofNullable(authorityFile).map(Path::toAbsolutePath)));
        }
    }

    @Command(name = "remove", description = "Stop paying by a route, and signing for it. It needs no network.")
    static final class Remove extends BaseCommand implements Callable<Integer> {

        @Parameters(index = "0", paramLabel = "FROM", description = "The payer's asset, such as USD@40.")
        String from;

        @Parameters(index = "1", paramLabel = "TO", description = "The payee's asset.")
        String to;

        @Override
        public Integer call() {
            var file = new RouteFile(common.dir());
            Route route = file.read()
                    .between(AssetId.parse(from), AssetId.parse(to))
                    .orElseThrow(() -> new SetupException("there is no route from " + from + " to " + to));
            RouteTable rest = file.change(routes -> routes.without(route.from(), route.to()));
            common.print(Map.of("routes", rest.toJson()), "Removed " + route + ".");
            return ExitCode.DONE;
        }
    }

    @Command(name = "list", description = "List the routes, and how much each can carry now.")
    static final class ListAll extends BaseCommand implements Callable<Integer> {

        @Mixin
        TimeoutOption timeout;

        @Override
        public Integer call() {
            return ReadOnlyCall.run(
                    common, timeout, proofBundle -> show(common, new RouteFile(common.dir()).read(), proofBundle));
        }
    }

    private static void show(CommonOptions common, RouteTable routes, ProofBundle proofBundle) {
        ArrayNode json = routes.toJson();
        var table = new TextTable().setRight(4).row("FROM", "TO", "IN", "OUT", "CAN CARRY", "SIGNED BY");
        for (int index = 0; index < json.size(); index++) {
            Route route = routes.all().get(index);
            long balance = proofBundle.account(route.out()).balance();
            int scale = proofBundle.scale(route.to());
            ((ObjectNode) json.get(index)).put("can_carry", Amounts.format(balance, scale));
            table.row(
                    route.from(),
                    route.to(),
                    route.in(),
                    route.out(),
                    Amounts.grouped(balance, scale),
                    route.gateway().map(gateway -> gateway.url().toString()).orElse("this folder"));
        }
        common.print(
                Map.of("routes", json), json.isEmpty() ? "No routes yet. See: granary route --help" : table.toString());
    }
}
