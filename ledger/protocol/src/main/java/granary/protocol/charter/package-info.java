/**
 * What members sign to change the network: a charter with the next epoch's terms, the amendment that gathers their
 * signatures, and the rules for which terms may follow which. The charter's nodes then sign that they are ready.
 */
@NullMarked
package granary.protocol.charter;

import org.jspecify.annotations.NullMarked;
