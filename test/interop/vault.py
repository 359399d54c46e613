# Signs and verifies with the named key through hvac, at VAULT_ADDR with VAULT_TOKEN.
import sys

import hvac

vault = hvac.Client()
assert vault.is_authenticated() and vault.sys.is_initialized() and not vault.sys.is_sealed()
assert vault.sys.read_health_status().status_code == 200
assert not hvac.Client(token="wrong").is_authenticated()
transit = vault.secrets.transit
transit.create_key("hvac", key_type="ed25519")
signature = transit.sign_data(sys.argv[1], "aGk=")["data"]["signature"]
assert transit.verify_signed_data(sys.argv[1], "aGk=", signature)["data"]["valid"]
print(signature.removeprefix("vault:v1:"))
