# Attempts on the upgrade from 0.2.0, and on `pay`

Somebody who wrote neither tried to make them pay twice, answer wrongly or get stuck, on real processes. That found [B820 to B824](bugs/README.md).
All five were first suspected from the code, by asking what each old payer had kept to itself. The attempts below found nothing.
