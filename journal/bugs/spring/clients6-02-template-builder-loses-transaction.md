# A template from a `RestTemplateBuilder` loses the transaction

**Found by** a model, testing the real system (clients6/02).

**Symptom.** A service calls `customizers(...)` on the injected builder, or declares its own builder bean. Its calls have no header, so a participant with `strict=false` keeps its debit after the rollback.

**Cause.** Such a template got its interceptor only from a customizer bean. That method replaces it, and an application's builder never gets it. The builders of `RestClient` and `WebClient` were proxied already.

**Fix.** `TemplateBuilderProxies` wraps each builder bean and each builder that derives from it, and adds the interceptor after all customizers have run.

**Cost.** The startup fails if a `BeanPostProcessor` injects the builder without `@Lazy`, as for the other clients, or if the bean's class is a final subclass.

**Test.** `HttpPropagationTest.templateBuilderPropagatesWithoutCustomizers`
