package granary.client.trade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.client.trade.TradeException.Reason;
import granary.protocol.transaction.IssuerPowers;
import granary.protocol.transaction.Operation;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OperationJsonTest {
    static final String EVERY_KIND = """
            {'type':'transfer','from':1001,'to':1002,'amount':'12.5','asset':'USD@0'},
            {'type':'define-asset','asset':'CORN@0','issuer':1000,'scale':1,'commodity':'corn','grade':'2','crop_year':2027,'measure':'tonnes'},
            {'type':'open-account','account':9000,'asset':'CORN@0','keys':['%1$s','%2$s'],'threshold':1},
            {'type':'issue','to':9000,'amount':'7.5','asset':'CORN@0'},
            {'type':'redeem','from':1003,'amount':'1','asset':'WHEAT@0'},
            {'type':'set-status','account':1004,'status':'open'},
            {'type':'set-issuer-freeze','asset':'USD@0','account':1002,'frozen':true},
            {'type':'rekey','account':1001,'keys':['%2$s']},
            {'type':'place-hold','from':1001,'to':1002,'amount':'3','asset':'USD@0','poster':1000,'releaser':1004,'expires':'2027-09-30T17:00:00Z'},
            {'type':'post-hold','hold':'%3$s','amount':'2','asset':'WHEAT@0'},
            {'type':'clear','house':1002,'asset':'USD@0','positions':[{'account':1001,'amount':'-1.5','hold':'%3$s'},{'account':77,'amount':'1.5'}]},
            {'type':'release-hold','hold':'%3$s'}""".formatted(Market.key("ann"), Market.key("thief"), Market.LIEN);

    /** B3226. */
    @Test
    void openingsThatWaitInDraftsLeaveTheNextNumberFreeAndDoNotAllShareAnother() {
        String terms = "[{'type':'open-account','member':0,'asset':'USD@0','keys':['%s']}]"
                .formatted(Market.key("ann"))
                .replace('\'', '"');

        List<Long> numbers = Stream.generate(() -> OperationJson.readForDraft(terms, Market.proofBundle()))
                .limit(20)
                .map(operations -> ((Operation.OpenAccount) operations.getFirst()).account())
                .distinct()
                .toList();

        assertThat(numbers)
                .hasSizeGreaterThan(15)
                .allMatch(number -> number > Market.proofBundle().nextAccount(0));
    }

    @Test
    void anOpeningWhoseNumberHasBeenTakenIsNotRenewed() {
        Draft old = Market.draft(
                "{'type':'open-account','account':1001,'asset':'USD@0','keys':['%s']}".formatted(Market.key("ann")),
                "");

        assertThatThrownBy(() -> Draft.renewing(old.body(), Market.ID, Market.proofBundle(), Market.EMPTY))
                .hasMessageContaining("another opening has taken that number");
    }

    @Test
    void everyKindOfOperationIsWrittenAsItIsRead() {
        Draft draft = Market.draft(EVERY_KIND, "");
        List<Operation> operations = draft.body().operations();

        assertThat(operations)
                .<Class<?>>extracting(operation -> operation instanceof Operation.IssuerControl
                        ? Operation.IssuerControl.class
                        : operation.getClass())
                // A return needs a true history, so ReturnedPayments has it.
                .containsExactlyInAnyOrderElementsOf(Stream.of(Operation.class.getPermittedSubclasses())
                        .filter(kind -> !kind.equals(Operation.Return.class))
                        .toList());
        assertThat(operations.getFirst()).isEqualTo(new Operation.Transfer(1001, 1002, 1250));
        assertThat(OperationJson.read(OperationJson.write(draft.body(), draft.proofBundle()), Market.proofBundle()))
                .isEqualTo(operations);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "'currency':'euro'|false|false",
                "'currency':'euro','powers':[]|false|false",
                "'currency':'euro','powers':['freeze','consent']|true|true",
                "'commodity':'rye','grade':'2','crop_year':2027,'measure':'t','powers':['freeze']|false|true"
            })
    void anIssuerHasOnlyThePowersThatTheDefinitionNames(String fields, boolean consent, boolean freeze) {
        Draft draft =
                Market.draft("{'type':'define-asset','asset':'NEW@0','issuer':1000,'scale':1," + fields + "}", "");

        assertThat(OperationJson.read(OperationJson.write(draft.body(), draft.proofBundle()), Market.proofBundle()))
                .isEqualTo(draft.body().operations())
                .allMatch(operation ->
                        ((Operation.DefineAsset) operation).powers().equals(new IssuerPowers(consent, freeze)));
    }

    @Test
    void accountsOpenedTogetherGetNumbersOfTheirOwn() {
        String open = "{'type':'open-account','member':0,'asset':'UNIT@0','keys':['%s']}".formatted(Market.key("ann"));

        assertThat(Market.read(open + "," + open)).hasSize(2).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            WRONG_SCALE     | 3 decimal places   | 'from':1001,'to':1002,'amount':'1.005','asset':'USD@0'
            WRONG_ASSET     | 1001 holds USD@0   | 'from':1001,'to':1002,'amount':'1','asset':'WHEAT@0'
            WRONG_ASSET     | 1003 holds WHEAT@0 | 'from':1001,'to':1003,'amount':'1','asset':'USD@0'
            UNKNOWN_ASSET   | no asset USD@1     | 'from':1001,'to':1002,'amount':'1','asset':'USD@1'
            UNKNOWN_ACCOUNT | no account 5000    | 'from':1001,'to':5000,'amount':'1','asset':'USD@0'
            BAD_AMOUNT      | above 0            | 'from':1001,'to':1002,'amount':'0','asset':'USD@0'
            MALFORMED       | must be a string   | 'from':1001,'to':1002,'amount':1,'asset':'USD@0'
            MALFORMED       | a whole number     | 'from':1001.0,'to':1002,'amount':'1','asset':'USD@0'
            MALFORMED       | is missing         | 'from':1001,'to':1002,'amount':'1'
            MALFORMED       | does not belong    | 'from':1001,'to':1002,'amount':'1','asset':'USD@0','fee':'1'
            MALFORMED       | broken JSON        | 'from':1001,'to':1002,'amount':'1','amount':'9','asset':'USD@0'
            MALFORMED       | broken JSON        | 'from':1001,
            MALFORMED       | [0].amount         | 'from':1001,'to':1002,'amount':NaN
            MALFORMED       | is wrong: an asset | 'from':1001,'to':1002,'amount':'1','asset':'dollars'
            MALFORMED       | pay itself         | 'from':1001,'to':1001,'amount':'1','asset':'USD@0'
            """)
    void aMistakeIsNamed(Reason reason, String words, String fields) {
        assertThatThrownBy(() -> Market.read("{'type':'transfer'," + fields + "}"))
                .hasFieldOrPropertyWithValue("reason", reason)
                .hasMessageContaining(words);
    }

    @Test
    void anAccountIsNotPutUnderAKeyThatNobodyCanHave() {
        assertThatThrownBy(() -> Market.read("{'type':'rekey','account':1001,'keys':['%s']}".formatted("0".repeat(64))))
                .hasFieldOrPropertyWithValue("reason", Reason.MALFORMED)
                .hasMessageContaining("nobody's public key");
    }

    @Test
    void tooMuchForOneTransactionIsRefused() {
        String transfer = "{'type':'transfer','from':1001,'to':1002,'amount':'1','asset':'USD@0'}";

        assertThatThrownBy(() -> Market.read(String.join(",", Collections.nCopies(33, transfer))))
                .hasFieldOrPropertyWithValue("reason", Reason.TOO_LARGE);
        assertThatThrownBy(() -> Market.draft(transfer, "x".repeat(8100)))
                .hasFieldOrPropertyWithValue("reason", Reason.TOO_LARGE);
    }
}
