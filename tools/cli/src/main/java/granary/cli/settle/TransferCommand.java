package granary.cli.settle;

import granary.cli.ending.Ending;
import granary.cli.ending.RepeatableCommand;
import granary.cli.folder.ClientSession;
import granary.cli.folder.LedgerAccess;
import granary.cli.terminal.BaseCommand;
import granary.client.interbank.PaymentRouter;
import granary.client.interbank.Route;
import granary.client.interbank.RouteFile;
import granary.client.interbank.RouteTable;
import granary.client.sign.Wallet;
import granary.client.trade.Amounts;
import granary.client.trade.OperationDescriptions;
import granary.client.trade.ProofBundle;
import granary.client.trade.SafeText;
import granary.client.trade.TradeException;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.register.Account;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.runtime.SetupException;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

/** The {@code transfer} command moves an amount between two accounts, and verifies the receipt. */
@Command(
        name = "transfer",
        description = "Move an amount between two accounts, and verify the outcome.",
        footer = {
            "",
            "Examples:",
            "  granary transfer --from 1 --to 2 --amount 500 --receipt receipt.json",
            "  granary transfer --from 10030 --to 10035 --amount 12.50 --asset USD@40",
            "",
            "A payee that holds another bank's money is paid by this folder's route. See: granary route --help"
        })
public final class TransferCommand extends BaseCommand implements RepeatableCommand {

    @Option(names = "--from", required = true, paramLabel = "A", description = "The account that pays.")
    long from;

    @Option(names = "--to", required = true, paramLabel = "B", description = "The account that is paid.")
    long to;

    @Option(
            names = "--amount",
            required = true,
            paramLabel = "N",
            description = "A decimal amount of --asset. For an asset without a scale, --asset may be left out.")
    String amount;

    @Option(names = "--asset", paramLabel = "ASSET", description = "What the payer must hold, such as USD@40.")
    @Nullable
    String asset;

    @Option(
            names = "--executor",
            paramLabel = "INDEX",
            description = "Take the receipt from this executor, and no other.")
    @Nullable
    Integer executor;

    @Mixin
    OperationSubmitter sending;

    @Override
    public Ending call() {
        try (LedgerAccess ledger = LedgerAccess.open(common.dir());
                var session = new ClientSession(
                        ledger,
                        ledger.memberFor(from),
                        Optional.ofNullable(executor).map(index -> executorNumbered(index, ledger)))) {

            if (sending.isDrafting()) {
                return sending.run(
                        common,
                        ledger,
                        session,
                        context -> checked(requireUnit(context).proofBundle()));
            }
            OptionalLong given = asset == null ? OptionalLong.of(minorUnits()) : OptionalLong.empty();
            return sending.send(
                    common,
                    ledger,
                    session,
                    context -> routed(requireUnit(context))
                            .orElseGet(() -> given.isPresent()
                                    ? asGiven(new Operation.Transfer(from, to, given.getAsLong()), context)
                                    : sending.signed(context, _ -> checked(context.proofBundle()))));
        }
    }

    private static NodeId executorNumbered(int index, LedgerAccess ledger) {
        if (!ledger.newestEpoch().execution().has(index)) {
            throw new SetupException("--executor must be between 0 and "
                    + (ledger.epoch().execution().size() - 1));
        }
        return new NodeId(Layer.EXECUTION, index);
    }

    private OperationSubmitter.Context requireUnit(OperationSubmitter.Context context) {
        Optional<AssetId> held = asset == null ? assetOf(from, context.proofBundle()) : Optional.empty();
        int scale = held.map(context.proofBundle()::scale).orElse(0);
        if (scale > 0) {
            throw new SetupException(BareAmount.ambiguity(BigInteger.valueOf(minorUnits()), held.orElseThrow(), scale));
        }
        return context;
    }

    private long minorUnits() {
        try {
            return Long.parseLong(amount);
        } catch (NumberFormatException _) {
            if (amount.matches("[+-]?[0-9]+")) {
                throw new SetupException("--amount is too large: the most is " + Long.MAX_VALUE + " minor units");
            }
            throw new SetupException(
                    "--amount %s is not a whole number of minor units. For a decimal amount, give --asset too"
                            .formatted(SafeText.quoted(amount)));
        }
    }

    /** Returns empty unless the payee holds another bank's money, and this folder has a route to it. */
    private Optional<SignedOrder> routed(OperationSubmitter.Context context) {
        ProofBundle proofBundle = context.proofBundle();
        Wallet wallet = context.ledger().wallet().with(sending.givenKeys(context.names()));
        var router = new PaymentRouter(new RouteFile(common.dir()).read(), proofBundle, wallet);
        Optional<AssetId> held = assetOf(from, proofBundle)
                .filter(router::hasRoutesFrom)
                .filter(payers -> asset == null || AssetId.parse(asset).equals(payers));
        Optional<AssetId> wanted = held.flatMap(_ -> assetOf(to, proofBundle));
        if (wanted.isEmpty()) {
            return Optional.empty();
        }
        int scale = proofBundle.scale(held.orElseThrow());
        var payment = new Operation.Transfer(from, to, asset == null ? minorUnits() : Amounts.parse(amount, scale));
        return router.admit(payment, held.get(), wanted.get()).map(route -> {
            List<Signer> signers = wallet.signersFor(proofBundle.account(from));
            if (signers.size() < proofBundle.account(from).keys().threshold()) {
                throw new TradeException(
                        TradeException.Reason.MISSING_SIGNER,
                        "this folder cannot sign for account " + from + ". Give its keys with --key");
            }
            TransactionBody body = router.through(route, body(payment, signers, context));
            String paid = Amounts.grouped(payment.amount(), scale);
            return new SignedOrder(
                    router.sign(List.of(body), _ -> signers).getFirst(),
                    List.of(
                            "Pay %s %s from account %d to the route's account %d."
                                    .formatted(paid, route.from(), from, route.in()),
                            "Pay %s %s from the route's account %d to account %d."
                                    .formatted(paid, route.to(), route.out(), to)));
        });
    }

    private static Optional<AssetId> assetOf(long account, ProofBundle proofBundle) {
        return account < 0
                ? Optional.empty()
                : proofBundle.proofOf(account).account().map(Account::asset);
    }

    /** Two banks' issues of one currency need a route, and a draft cannot take one by itself. */
    private void requireOneIssuer(ProofBundle proofBundle) {
        AssetId held = proofBundle.account(from).asset();
        AssetId wanted = proofBundle.account(to).asset();
        if (!held.equals(wanted) && held.code().equals(wanted.code())) {
            Optional<Route> route = new RouteFile(common.dir()).read().between(held, wanted);
            if (route.isEmpty()) {
                throw new TradeException(TradeException.Reason.NO_ROUTE, RouteTable.advice(held, wanted));
            }
            if (sending.isDrafting()) {
                throw new SetupException(
                        "a payment by a route has two transfers, %d to %d and %d to %d. Draft them with: granary trade draft"
                                .formatted(from, route.get().in(), route.get().out(), to));
            }
        }
    }

    private ObjectNode checked(ProofBundle proofBundle) {
        requireOneIssuer(proofBundle);
        ObjectNode transfer =
                OperationSubmitter.operation("transfer").put("from", from).put("to", to);
        if (asset != null) {
            return transfer.put("amount", amount).put("asset", asset);
        }
        AssetId held = proofBundle.account(from).asset();
        return transfer.put("amount", Amounts.format(minorUnits(), proofBundle.scale(held)))
                .put("asset", held.toString());
    }

    /** Signs the transfer unchecked. The ledger refuses a bad one, so that there is a receipt of the refusal. */
    private SignedOrder asGiven(Operation.Transfer transfer, OperationSubmitter.Context context) {
        List<Signer> signers = signers(context);
        Transaction signed = Transaction.signTogether(
                        context.ledger().genesis(), List.of(body(transfer, signers, context)), signers)
                .getFirst();
        return new SignedOrder(signed, List.of(OperationDescriptions.BARE.of(transfer)));
    }

    private TransactionBody body(
            Operation.Transfer transfer, List<Signer> signers, OperationSubmitter.Context context) {
        return new TransactionBody(
                TransactionBody.networkTag(context.ledger().genesis()),
                context.id(),
                from,
                signers.stream().map(Signer::publicKey).toList(),
                List.of(transfer),
                sending.drafting().reference(),
                sending.drafting().memo());
    }

    private List<Signer> signers(OperationSubmitter.Context context) {
        List<Signer> given = sending.givenKeys(context.names());
        Optional<Account> payer = from < 0
                ? Optional.empty()
                : context.proofBundle().proofOf(from).account();
        List<Signer> found =
                payer.map(context.ledger().wallet().with(given)::signersFor).orElse(List.of());
        if (payer.isPresent() && payer.get().keys().keys().size() > 1) {
            int needed = payer.get().keys().threshold();
            if (found.size() < needed) {
                throw OperationSubmitter.missing("%d keys that account %d needs".formatted(needed, from));
            }
            return found;
        }
        if (!given.isEmpty()) {
            return given;
        }
        return found.isEmpty() ? List.of(context.ledger().accountKey(from)) : found;
    }
}
