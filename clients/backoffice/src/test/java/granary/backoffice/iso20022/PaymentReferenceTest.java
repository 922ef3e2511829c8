package granary.backoffice.iso20022;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.transaction.References;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.StringLength;

class PaymentReferenceTest {
    @Property(tries = 3000)
    void aUsableIdComesBackWholeAndTheTextIsCutOnlyAtItsEnd(
            @ForAll @Chars({'a', '/', ' ', '€'}) @StringLength(min = 1, max = 35) String id,
            @ForAll @Chars({'b', '/', ' ', 'é', '€'}) @StringLength(min = 1, max = 140) String text) {
        var sent = new PaymentReference(id, text + "🌾");
        Assume.that(sent.hasUsableId());

        PaymentReference back = PaymentReference.inLedger(References.require(sent.forLedger()));

        assertThat(back.endToEndId()).isEqualTo(id);
        if (sent.isCutInLedger()) {
            assertThat(back.remittance()).endsWith("+");
            assertThat(sent.remittance()).startsWith(back.remittance().replace("+", ""));
        } else {
            assertThat(back).isEqualTo(sent);
        }
    }
}
