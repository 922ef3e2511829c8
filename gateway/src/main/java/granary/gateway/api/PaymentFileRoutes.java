package granary.gateway.api;

import granary.backoffice.files.FileJournalFolder;
import granary.backoffice.files.FilePayer;
import granary.backoffice.files.Mandate;
import granary.backoffice.iso20022.CreditTransfer;
import granary.backoffice.iso20022.IbanTable;
import granary.backoffice.iso20022.Pain001;
import granary.backoffice.iso20022.Pain002;
import granary.backoffice.iso20022.PaymentInitiation;
import granary.backoffice.iso20022.StatusReport;
import granary.client.GranaryClient;
import granary.client.answer.Answer;
import granary.client.interbank.RouteFile;
import granary.client.sign.Wallet;
import granary.gateway.access.SpendingTotal;
import granary.gateway.http.ApiCall;
import granary.gateway.http.MemoryCosts;
import granary.gateway.http.RequestAdmission;
import granary.gateway.http.RequestClass;
import granary.gateway.http.RouteGroup;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.TransactionKey;
import io.javalin.config.RoutesConfig;
import java.math.BigDecimal;
import java.net.URI;
import java.time.Clock;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The HTTP route that pays an ISO 20022 {@code pain.001} file and answers with a {@code pain.002}. A token's ceilings
 * apply to the whole file as one request.
 */
public record PaymentFileRoutes(
        GatewayServices services,
        Wallet wallet,
        Supplier<IbanTable> ibans,
        RouteFile routeFile,
        FileJournalFolder journal)
        implements RouteGroup {
    private record TokenMandate(ApiCall call, SpendingTotal spending, OutcomeLookups outcomes) implements Mandate {
        @Override
        public void requireDebtor(long account) {
            call.grant().requireAccount(account);
        }

        @Override
        public void spend(long account, AssetId asset, BigDecimal amount) {
            spending.add(account, asset, amount);
        }

        @Override
        public void waitFor(URI owner) {
            call.share().waitFor(owner);
        }

        @Override
        public CompletableFuture<Answer> lookUp(TransactionKey earlier, GranaryClient client, Duration timeout) {
            return outcomes.tryAsk(call.callerName(), earlier, timeout)
                    .orElseGet(() -> CompletableFuture.completedFuture(new Answer.Unknown(earlier)));
        }

        @Override
        public void signed(List<TransactionKey> transactions) {
            call.logSignatures(transactions);
        }

        @Override
        public void beginSending() {
            call.beginSending();
        }
    }

    @Override
    public void addTo(RoutesConfig routes, RequestAdmission admission) {
        routes.post("/v1/payment-files", admission.admit(RequestClass.FILES, this::pay, "wait"));
    }

    private void pay(ApiCall call) {
        PaymentInitiation file = Pain001.read(call.xmlBody());
        long debtors =
                file.transfers().stream().map(CreditTransfer::debtor).distinct().count();
        call.share().hold(MemoryCosts.ofPayments(file.transfers().size(), debtors));
        var mandate = new TokenMandate(call, new SpendingTotal(call.grant()), services.outcomes());
        StatusReport report = new FilePayer(
                        services.genesis(),
                        services.client(),
                        wallet,
                        ibans.get(),
                        routeFile.read(),
                        journal,
                        mandate,
                        Clock.system(ZoneId.systemDefault()),
                        call::timeLeft)
                .pay(file);
        services.reads().shown(report.height());
        report.answers().forEach(call::count);
        if (!report.isFinal()) {
            call.markUnknown();
        }
        call.streamXml(Pain002.of(report, System.currentTimeMillis()));
    }
}
