import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.openapitools.client.ApiClient;
import org.openapitools.client.ApiException;
import org.openapitools.client.api.AboutApi;
import org.openapitools.client.api.DraftsApi;
import org.openapitools.client.api.FeedApi;
import org.openapitools.client.api.PayingApi;
import org.openapitools.client.api.ReadingApi;
import org.openapitools.client.model.Bulk;
import org.openapitools.client.model.Explained;
import org.openapitools.client.model.NewDraft;
import org.openapitools.client.model.OpenAccountOperation;
import org.openapitools.client.model.Operation;
import org.openapitools.client.model.Operations;
import org.openapitools.client.model.Outcome;
import org.openapitools.client.model.Page;
import org.openapitools.client.model.PresentedDraft;
import org.openapitools.client.model.Problem;
import org.openapitools.client.model.Submission;
import org.openapitools.client.model.Transfer;
import org.openapitools.client.model.TransferOperation;

/** Uses a gateway through the generated Java client alone, and leaves receipts as that client writes them. */
final class GeneratedClientCheck {
    private static final long BUYER = 7001;
    private static final long SELLER = 7002;
    private static final String ASSET = "UNIT@0";

    private final ApiClient client = new ApiClient().setBasePath(System.getenv("GATEWAY")).setReadTimeout(120_000);
    private final PayingApi paying = new PayingApi(client);
    private final ReadingApi reading = new ReadingApi(client);

    void main() throws Exception {
        client.setBearerToken(System.getenv("TOKEN"));
        expect(true, new AboutApi(client).getReady().execute().getReady());
        Files.writeString(Path.of("target/trade.receipt"), trade().getReceipt().toJson());
        Files.writeString(Path.of("target/opening.receipt"), openAccount().getReceipt().toJson());
        payInBulk();
        beRefused();
        System.out.println("The generated Java client settled a trade.");
    }

    private Outcome trade() throws ApiException {
        var drafts = new DraftsApi(client);
        long before = balance(SELLER);
        Explained drafted = drafts.draft(new NewDraft().operations(List.of(leg(BUYER, SELLER, "30"), leg(SELLER, BUYER, "7"))))
                .execute();
        expect(2, drafted.getMissing().size());
        Explained signed = drafts.signDraft(new PresentedDraft().draft(drafted.getDraft())).execute();
        Outcome outcome = paying.submit(new Submission().transaction(signed.getTransaction())).execute();
        expect("settled", outcome.getOutcome());
        expect(before + 23, balance(SELLER));

        Page page = new FeedApi(client).getEntries(reading.getAccount(SELLER).execute().getMember()).execute();
        expect((long) page.getEntries().size(), page.getNextCursor());
        return outcome;
    }

    /** A member's origin is above 2^62. */
    private Outcome openAccount() throws ApiException {
        var opening = new OpenAccountOperation()
                .type(OpenAccountOperation.TypeEnum.OPEN_ACCOUNT)
                .member(1)
                .asset(ASSET)
                .keys(reading.getAccount(BUYER).execute().getKeys());
        Outcome outcome = paying.operate(newKey(), new Operations().addOperationsItem(new Operation(opening))).execute();
        expect((1L << 62) + 1, outcome.getReceipt().getOrigin());
        return outcome;
    }

    private void payInBulk() throws ApiException {
        String key = newKey();
        expect(2, paying.transferInBulk(key, new Bulk().transfers(List.of(transfer("1"), transfer("2")))).execute().getSettled());
        expect(2, paying.getKey(key).execute().getBulkOutcome().getSettled());
    }

    private void beRefused() throws Exception {
        long amount = (1L << 53) + 1;
        try {
            throw new AssertionError(paying.transfer(newKey(), transfer(Long.toString(amount))).execute());
        } catch (ApiException refusal) {
            Problem problem = Problem.fromJson(refusal.getResponseBody());
            expect("refused:insufficient-funds", problem.getCode());
            expect(amount, problem.getResult().getOutcome().getReceipt().getOperations().getFirst().getAmount());
        }
    }

    private long balance(long account) throws ApiException {
        return Long.parseLong(reading.getAccount(account).execute().getBalance());
    }

    private static Transfer transfer(String amount) {
        return new Transfer().from(BUYER).to(SELLER).amount(amount);
    }

    private static Operation leg(long from, long to, String amount) {
        return new Operation(
                new TransferOperation().type(TransferOperation.TypeEnum.TRANSFER).from(from).to(to).amount(amount).asset(ASSET));
    }

    private static String newKey() {
        return UUID.randomUUID().toString();
    }

    private static void expect(Object wanted, Object found) {
        if (!Objects.equals(wanted, found)) {
            throw new AssertionError("expected " + wanted + ", and found " + found);
        }
    }
}
