# `to_lance()` sent the API key to a proxy

Found by a model testing security.

## Symptom

With `HTTP_PROXY` set, the proxy received the API key, although the client's other calls bypass it.

## Cause

pylance's REST client reads the proxy variables, and has no option against that.

## Fix

If a proxy variable is set, `to_lance()` adds the node's host to `NO_PROXY` and `no_proxy`. The change stays,
because pylance may build HTTP clients after the call has returned.

## Tests

The case `to_lance_uses_proxy`.

## Cost

Other libraries of the process also reach that host directly.
