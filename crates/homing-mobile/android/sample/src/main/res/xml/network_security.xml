<!-- OkHttp asks this before it uses an http:// URL. The session encrypts what it sends. -->
<network-security-config>
    <domain-config cleartextTrafficPermitted="true">
        <domain includeSubdomains="false">localhost</domain>
    </domain-config>
</network-security-config>
